// Keeps the copies of a long reply from choking each other on a slow link.
//
// A slow reply may be a liar's, so other servers are asked too. If their copies come no faster, the cause is probably
// our own link. They are then set aside, and the copy that has come furthest goes on alone.

/** How long a copy has to gather speed. */
const TRIAL_MS = 1000;
/** How many times as fast as the furthest a copy must come, to go on beside it. */
const LEAST_GAIN = 2;

export class Download {
  readonly #stop = new AbortController();
  /** It is aborted if the download is set aside. */
  readonly signal = this.#stop.signal;
  readonly #mayStop: boolean;
  #beganMs = Infinity;
  #bytesBefore = 0;
  bytes = 0;

  constructor(mayStop: boolean) {
    this.#mayStop = mayStop;
  }

  readonly onProgress = (bytes: number): void => {
    this.bytes = bytes;
    if (bytes > 0) this.#beganMs = Math.min(this.#beganMs, Date.now());
  };

  /** Sets aside the copies that have used the link since the last call, and gained too little on the furthest. */
  static thinOut(downloads: Iterable<Download>): void {
    const [furthest, ...copies] = [...downloads].sort((a, b) => b.bytes - a.bytes);
    const least = furthest ? LEAST_GAIN * furthest.#lap() : 0;
    for (const it of copies) {
      const bytes = it.#lap();
      if (bytes > 0 && bytes < least && it.#mayStop && Date.now() - it.#beganMs >= TRIAL_MS) it.#stop.abort();
    }
  }

  #lap(): number {
    const bytes = this.bytes - this.#bytesBefore;
    this.#bytesBefore = this.bytes;
    return bytes;
  }
}

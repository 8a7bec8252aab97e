/** What went wrong. The README says what to do about each. */
export type ErrorCode =
  | "bad_input"
  | "invalid"
  | "replaced"
  | "rival"
  | "not_final"
  | "unavailable"
  | "refused"
  | "second_hash"
  | "unrecorded"
  | "unknown_project"
  | "unknown_submitter";

/** Why one server's answer was of no use. If the server said so itself, it may have lied. */
export interface Reason {
  url: string;
  /** One of the API's problem codes, or `unreachable`, `silent`, `invalid`, `too_long`, `replaced`, `behind`, `unconfirmed`, `pending` or `unknown`. */
  code: string;
  message: string;
}

/** Every failure of this package, except that of a call whose `signal` was aborted. */
export class TidemarkError extends Error {
  override readonly name = "TidemarkError";
  readonly code: ErrorCode;
  /** What each server that was asked said or did last. */
  readonly reasons: Reason[] = [];
  /** With `replaced` from `follow`, the epoch from which to read again. */
  declare readonly epoch?: number;
  /** With `refused`, the API's problem code, such as `too_late`. */
  declare readonly refusal?: string;

  constructor(code: ErrorCode, message: string, details?: { reasons?: Reason[]; epoch?: number; refusal?: string }) {
    super(message);
    this.code = code;
    Object.assign(this, details);
  }
}

/** Refuses data that came from a server. */
export function ensure(holds: unknown, otherwise: string): asserts holds {
  if (!holds) throw new TidemarkError("invalid", otherwise);
}

/** Refuses an argument. */
export function ensureInput(holds: unknown, otherwise: string): asserts holds {
  if (!holds) throw new TidemarkError("bad_input", otherwise);
}

/** Whether a check of untrusted data passes. */
export function passes(check: () => unknown): boolean {
  try {
    check();
    return true;
  } catch (error) {
    if (error instanceof TidemarkError) return false;
    throw error;
  }
}

/** An error whose message has a line for each kind of reason, with the first server that gave it. */
export function explained(code: ErrorCode, message: string, reasons: Reason[]): TidemarkError {
  const lines = reasons.flatMap((reason) => {
    const [first, ...others] = reasons.filter((it) => it.code === reason.code);
    const more = others.length > 0 ? ` and ${others.length} more` : "";
    return reason === first ? [`  ${reason.code} (${reason.url}${more}): ${reason.message}`] : [];
  });
  return new TidemarkError(code, [message, ...lines].join("\n"), { reasons });
}

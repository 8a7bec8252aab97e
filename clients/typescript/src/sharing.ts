// Lets calls that need the same thing at the same time ask for it once.

import { Race } from "./search.js";

type Task<V> = { outcome: Promise<V>; stop: AbortController; callers: number };

export class Sharing<V> {
  readonly #tasks = new Map<string, Task<V>>();

  /** Joins the task of this name, or starts it. Each caller can give up alone, and the last to do so stops the task. */
  async join(name: string, signal: AbortSignal | undefined, start: (signal: AbortSignal) => Promise<V>): Promise<V> {
    const [race, stop] = [new Race<V>(signal), new AbortController()];
    const task = this.#tasks.get(name) ?? { outcome: start(stop.signal), stop, callers: 0 };
    this.#tasks.set(name, task);
    task.callers++;
    task.outcome.then(race.win, race.fail);
    try {
      return await race.outcome;
    } finally {
      if (--task.callers === 0) {
        this.#tasks.delete(name);
        task.stop.abort();
      }
    }
  }
}

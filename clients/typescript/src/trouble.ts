// An epoch that may have lost votes to an outage or an overload is troubled. It publishes a hash only with a clear lead.

import type { BatchHeader, ProjectResult } from "./types.js";

/** Whether the epoch may have lost votes, so that a result with no hash proves nothing. */
export function isTroubled({ schedule }: BatchHeader): boolean {
  return schedule.handicaps_ms.length === schedule.order.length + 4;
}

/** Whether a rescue gave up the epoch. It may have had a batch that is lost, so its results are unknown. */
export function isGivenUp(header: BatchHeader): boolean {
  return isTroubled(header) && header.schedule.handicaps_ms.at(-4) === 3;
}

/** Whether one hash had a majority, but too many votes may be missing to publish it. */
export function isWithheld({ hash, backers, submitters }: ProjectResult): boolean {
  return hash === null && 2 * backers > submitters;
}

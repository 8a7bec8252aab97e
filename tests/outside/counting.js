// How votes become results, in a calm epoch and in a troubled one.
'use strict';

const [STRAINED, STOPPED, GIVEN_UP] = [1, 2, 3];

/** The four numbers that follow the validators' handicaps in a troubled header. */
function troubleOf({ schedule: { order, handicaps_ms: numbers } }) {
  const [cause, keys, voters, whole] = numbers.slice(order.length);
  return numbers.length === order.length + 4 ? { cause, keys, voters, whole } : undefined;
}

const isGivenUp = (header) => troubleOf(header)?.cause === GIVEN_UP;

/** Whether a troubled epoch publishes the hash of a strict majority. */
function stands({ cause, keys, whole }, backers, submitters) {
  const isFarAhead = BigInt(2 * backers - submitters - 1) ** 2n * BigInt(keys) > 9n * BigInt(submitters) * BigInt(keys - whole);
  return (cause !== GIVEN_UP && 2 * backers > keys) || (cause === STRAINED && isFarAhead);
}

/** One project's result, from the list of hashes that each of its submitters signed. */
function tally(project, ballots, trouble) {
  const backing = new Map();
  for (const [hash] of ballots.filter((hashes) => hashes.length === 1)) backing.set(hash, (backing.get(hash) ?? 0) + 1);
  const [hash, backers] = [...backing].reduce((a, b) => (b[1] > a[1] ? b : a), [null, 0]);
  const wins = 2 * backers > ballots.length && (!trouble || stands(trouble, backers, ballots.length));
  return { project, hash: wins ? hash : null, backers, submitters: ballots.length };
}

const isWithheld = ({ hash, backers, submitters }) => hash === null && 2 * backers > submitters;

module.exports = { GIVEN_UP, STOPPED, STRAINED, isGivenUp, isWithheld, tally, troubleOf };

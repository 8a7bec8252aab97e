// Shows that each check can fail: small lies are put, one at a time, into copies of a real record.
// To try them on a saved record of faults.js, or of a scene whose setting has `doctor`: node doctor.js DIR
'use strict';
const { KINDS, check, load } = require('./check');
const { STRAINED, troubleOf } = require('./counting');
const { batchHash, compareClaims, parcelHash, secretKey } = require('./formats');

const WRONG = 'ab'.repeat(32);

const is = (type) => (event) => event.type === type;
const isAcked = ({ items }) => items?.[0].receipt?.kind === 'acked';
const isBusy = ({ items }) => items?.[0].code === 'busy';
const inEra = (era) => (event) => isAcked(event) && event.items[0].receipt.parcel.header.epoch >= era.from;
const isAnchored = (epoch) => (event) => event.source === 'anchor' && event.via === 'stream' && event.epoch === epoch;

/** Lies about counting. `calmBatch` gives a private copy of a healthy epoch's batch. */
const COUNTING_LIES = [
  ['wrong_result', ({ calmBatch }) => (calmBatch().results.find(({ hash }) => hash).hash = null)],
  ['wrong_result', ({ calmBatch, trouble }) => trouble(calmBatch(), [STRAINED, 1e6, 1, 1])],
  ['wrong_trouble', ({ calmBatch, trouble }) => trouble(calmBatch(), [STRAINED, 1e6, 1, 1])],
  ['wrong_trouble', ({ calmBatch, trouble }) => trouble(calmBatch(), [STRAINED])],
  ['withheld_without_cause', ({ calmBatch }) => (calmBatch().results.find(({ hash }) => hash).hash = null)],
  ['wrong_late_mark', ({ calmBatch }) => {
    const whole = calmBatch();
    Object.assign(whole, { results: [], entries: whole.entries.map((entry) => ({ ...entry, listing: 'late' })) });
  }],
  ['minority_result', ({ calmBatch, lose }) => lose(calmBatch(), 0)],
  ['minority_result', ({ calmBatch, lose, trouble }) => lose(trouble(calmBatch(), [STRAINED, 1, 1, 1]), 1)],
];

/**
 * `event`, `batch` and `entry` give private copies, which a lie then changes. `event` gives only what honest servers
 * said. `outage` and `lost` are when the long outage began and the first disk was lost. A quorum came back to stay at `calm`.
 */
const LIES = [
  ['rival_batches', ({ event }) => (event(is('report')).batch.header.previous = WRONG)],
  ['rival_batches', ({ event }) => (event((e) => e.source === 'observer' && e.type === 'report').batch.header.previous = WRONG)],
  ['unsigned_batch', ({ event }) => event(is('report')).batch.signatures.signatures.reverse()],
  ['unsigned_batch', ({ event, net }) => (event(isAnchored(net.eras[1].from)).batch.signatures = event(isAnchored(net.eras[1].from - 1)).batch.signatures)],
  ['wrong_contents', ({ event }) => event((e) => e.type === 'report' && e.results?.length).results.pop()],
  ['wrong_contents', ({ event }) => (event(is('body')).body = WRONG)],
  ['wrong_contents', ({ batch }) => batch(0).entries.pop()],
  ['invalid_receipt', ({ event }) => (event(isAcked).items[0].receipt.parcel.header.height += 1)],
  ['invalid_receipt', ({ event, net }) => event(inEra(net.eras[2])).items[0].receipt.parcel.acks.checkers.splice(net.eras[2].f)],
  ['receipt_not_honoured', ({ event, drop }) => drop(event(isAcked).items[0])],
  ['receipt_not_honoured', ({ event, drop, net }) => drop(event(inEra(net.eras[1])).items[0])],
  ['wrong_late_mark', ({ entry }) => (entry(({ listing }) => listing === 'late').listing = 'counted')],
  ['wrong_fate', ({ event }) => (event((e) => e.fate === 'outvoted').fate = 'backed')],
  ['wrong_fate', ({ event }) => event((e) => e.type === 'fate' && !e.fate && e.proofs?.length).proofs[0].entries[0].items.pop()],
  ['wrong_statement', ({ event }) => (event((e) => e.type === 'statement' && e.proof).proof.statement.statement.voters += 1)],
  ['wrong_statement', ({ event }) => event((e) => e.proof?.leaves?.[1]?.leaf.rows.length).proof.leaves[1].leaf.rows.pop()],
  ['too_few_digests', ({ batch, net }) => batch(0).batch.header.digests.splice(net.eras[0].quorum - 1)],
  ['listed_twice', ({ batch }) => batch(0).entries.unshift(batch(0).entries[0])],
  ['listed_twice', ({ batch }) => batch(1).entries.unshift({ ...batch(0).entries[0], listing: 'late' })],
  ['never_signed', ({ slipIn, cast }) => slipIn(0, { project: 0, epoch: 0, submitter: cast.replaced, hash: WRONG })],
  ['not_allowed', ({ slipIn, cast }) => slipIn(cast.from, { project: cast.club, epoch: cast.from, submitter: 0, hash: WRONG })],
  ['not_allowed', ({ slipIn, refused }) => slipIn(...refused('revoked'))],
  ['not_allowed', ({ slipIn, refused }) => slipIn(...refused('bad_signature'))],
  ['wrong_conflict_mark', ({ entry }) => (entry(({ listing }) => listing === 'conflict').listing = 'counted')],
  ['wrong_result', ({ batch }) => (batch(0).results.find(({ hash }) => hash === null).hash = WRONG)],
  ['wrong_result', ({ event }) => (event(is('result')).result.backers += 1)],
  ['wrong_totals', ({ batch }) => (batch(0).batch.header.totals.late += 1)],
  ['overdue_counted', ({ event, net, sentOnce, isTimelyAndHonest }) => {
    const ask = event((e) => sentOnce(e) && isTimelyAndHonest(e.items[0]));
    ask.sent = net.time(ask.items[0].claim.epoch + 1) + 1100;
  }],
  ['result_without_quorum', ({ batch, outage, net }) => (batch(net.epochAt(outage) + 1).results = batch(0).results)],
  ['result_without_quorum', ({ batch, outage, net }) => (batch(net.epochAt(outage) + 4).results = batch(0).results)],
  ['outage_unnoticed', ({ batch, outage, net, trouble }) => trouble(batch(net.epochAt(outage) + 1), [])],
  ...COUNTING_LIES,
  ['out_of_order', ({ event }) => (event(isAnchored(2)).asked = 1)],
  ['broken_link', ({ batch }) => (batch(1).batch.header.previous = WRONG)],
  ['gap_not_empty', ({ batch }) => (batch(0).batch.header.digests = [])],
  ['batch_lost', ({ event }) => (event((e) => e.via === 'restart' && e.source === 'anchor').type = 'missing')],
  ['history_missing', ({ event }) => Object.assign(event(is('body')), { type: 'missing', source: 'stranger', via: 'end' })],
  ['early_batch', ({ retime, net }) => retime(1, net.time(2) - 500)],
  ['receipt_without_quorum', ({ event, outage, sentOnce }) => Object.assign(event(sentOnce), { sent: outage + 1, at: outage + 9 })],
  ['batch_without_quorum', ({ retime, outage, net }) => retime(net.epochAt(outage), net.time(net.epochAt(outage) + 1) + 300)],
  ['not_refused', ({ event, outage }) => (event((e) => e.sent > outage && e.items?.[0].code === 'no_quorum').at += 4000)],
  ['slow_resume', ({ retime, net, calm }) => retime(net.epochAt(calm) - 1, calm + 2.05 * net.genesis.epoch_ms)],
  ['stalled', ({ retime, net, calm }) => retime(net.epochAt(calm), net.time(net.epochAt(calm) + 3) + 1)],
  ['wrong_handover', ({ batch, net }) => (batch(net.eras[2].announced).batch.header.handover.validators[0].key = WRONG)],
  ['wrong_handover', ({ event }) => event(is('handovers')).answer.pop()],
  ['wrong_amendment', ({ event }) => (event(is('applied')).from += 1)],
  ['wrong_amendment', ({ event }) => event((e) => e.type === 'ordered' && e.kind === 'committee').meant.pop()],
  ['wrong_amendment', ({ event }) => event((e) => e.type === 'ordered' && e.kind === 'committee').signed.signatures.splice(1)],
  ['wrong_amendment', ({ event }) => (event(is('forged amendment')).status = 200)],
  ['amendment_stalled', ({ event }) => (event(is('ordered')).number = 3)],
  ['false_success', ({ event }) => ['ordered', 'applied'].forEach((type) => (event(is(type)).number = 3))],
  ['wrong_registry', ({ event, cast }) => (event((e) => e.type === 'submitters' && e.subject === cast.replaced).answer.key = WRONG)],
  ['wrongly_refused', ({ event }) => (event(isAcked).items[0].code = 'revoked')],
  ['observer_differs', ({ event }) => (event((e) => e.type === 'answer' && e.source === 'observer').answer = `200 ${WRONG}`)],
  ['honest_accused', ({ batch, net }) => (batch(0).batch.header.schedule.open[0].barred = [...net.eras[0].keys.keys()])],
  ['honest_accused', ({ event }) => {
    const ask = event(isAcked);
    const { header, acks } = ask.items[0].receipt.parcel;
    const signed = { header, signature: acks.signatures[acks.signers.indexOf(header.lane)] };
    Object.assign(ask, { type: 'evidence', evidence: { first: signed, second: { ...signed, header: { ...header, root: WRONG } } } });
  }],
  ['honest_accused', ({ event }) => Object.assign(event(is('body')), { type: 'muted', peers: [event(isAcked).validator] })],
  ['voted_too_soon', ({ batch, net, lost }) => (batch(net.epochAt(lost)).batch.header.digests = [...net.eraOf(net.epochAt(lost)).keys.keys()])],
  ['never_recovered', ({ event }) => (event(is('ready'), true).type = 'nothing')],
  ['died_unasked', ({ event }) => (event(is('body')).type = 'died')],
  ['rival_batches', ({ event, twin }) => twin(event((e) => e.type === 'report' && e.source === 'observer'))],
  ['log_rewritten', ({ event, twin }) => twin(event((e) => e.via === 'restart' && e.source === 'anchor', true))],
  ['entries_lost', ({ event }) => (event(is('body')).hollow = true)],
  ['stale_answer', ({ probe }) => probe('batch', 'not_final')],
  ['stale_answer', ({ probe }) => probe('latest', 0)],
  ...[{ type: 'probe', what: 'batch', said: 'not_final' }, { type: 'probe', what: 'latest', said: 1e6 }].map((answer) => ['denied_without_quorum', ({ event, outage, net, stays }) => {
    const ask = event((e) => e.sent > outage + 3 * net.genesis.epoch_ms && e.items?.[0].code === 'no_quorum' && stays(e.validator));
    Object.assign(ask, answer, { source: ask.validator });
  }]),
  ['cacheable', ({ event }) => (event(is('body')).type = 'cacheable')],
  ['ready_too_soon', ({ probe }) => probe('ready', 'recovering')],
  ['false_verdict', ({ event }) => Object.assign(event(is('body')), { type: 'verdict', allowed: [1], status: 0 })],
  ['secret_taken', ({ event }) => (event(is('body')).type = 'secret taken')],
  ['procedure_failed', ({ event }) => (event(is('body')).type = 'stuck')],
];

/** Lies for the record of the scene `wipe-f`. */
const RECOVERY_LIES = [
  ['slow_recovery', ({ event, net }) => (event(is('ready')).at += 3 * net.genesis.epoch_ms)],
  ...LIES.filter(([kind]) => ['voted_too_soon', 'never_recovered'].includes(kind)),
  ...COUNTING_LIES,
  ['overdue_counted', ({ event, net }) => {
    const ask = event((e) => isAcked(e) && e.items[0].claim.project === net.genesis.described.length && e.items[0].receipt.parcel.header.epoch === e.items[0].claim.epoch);
    Object.assign(ask, { sent: net.time(ask.items[0].claim.epoch + 1) + 1100 }).items[0].code = 'no_quorum';
  }],
];

/** Lies for the record of the scene `rescue`. What era 0 signs for a later epoch has been replaced. */
const RESCUE_LIES = [
  ['rival_batches', ({ event, twin, net }) => twin(event((e) => e.type === 'report' && e.source === 0 && e.epoch === net.eras[1].from), net.eras[0])],
  ['replaced_served', ({ event, twin, net }) => twin(event((e) => e.type === 'report' && e.source === 0, true), net.eras[0])],
  ['void_receipt', ({ event, net, secretOf }) => {
    const { header, acks } = event(isAcked, true).items[0].receipt.parcel;
    Object.assign(acks, net.eras[0].forge(() => 'ack', parcelHash(header), secretOf), { checkers: [...net.eras[0].keys.keys()] });
  }],
  ['receipt_thrown_away', ({ event, drop, net }) => drop(event(inEra(net.eras[1])).items[0])],
  ['receipt_not_honoured', ({ event, drop }) => drop(event(isAcked, true).items[0])],
  ['wrong_handover', ({ event }) => event(is('rescue')).signed.signatures.splice(2)],
  ['wrong_handover', ({ event }) => event(is('handovers')).answer.pop()],
];

/** Lies for the records of the scenes `room` and `fleet`. */
const ROOM_LIES = [
  ['bundle_split', ({ event }) => (event((e) => e.flaw === 'part').items[0].code = undefined)],
  ['bundle_split', ({ event }) => (event((e) => e.items?.[0].code === 'unbundle').items[0].code = 'bad_signature')],
  ['no_retry_time', ({ event }) => (event(isBusy).items[0].retryMs = undefined)],
  ['kept_waiting', ({ event }) => (event((e) => isBusy(e) && e.client === 'crowd' && e.waitMs === 0).at += 3100)],
  ['wrongly_refused', ({ event }) => (event((e) => isBusy(e) && e.client === 'crowd').items[0].code = 'recovering')],
  ['turned_away', ({ event }) => (Object.assign(event((e) => isBusy(e) && e.client === 'crowd'), { waitMs: 12000 }).items[0].retryMs = 1)],
];
const FLEET_LIES = [
  ['vote_lost', ({ event }) => (event((e) => e.owed).claim.hash = WRONG)],
  ['voted_twice', ({ event }) => (event((e) => e.type === 'fleet vote' && e.failed).saved = true)],
  ['false_report', ({ event }) => (event((e) => e.type === 'fleet said' && !e.fate).claim.hash = WRONG)],
  ['false_report', ({ event }) => (event((e) => e.type === 'fleet said' && e.fate).fate = 'late')],
  ['wrong_score', ({ event }) => (event(is('score')).lines[0].score.missed += 1)],
  ['wrong_score', ({ event }) => event(is('score')).lines.pop()],
];

/** Lies for the records of the scenes `registrar`, `agreed` and `followers`. */
const lastSignatures = (event) => event(is('amendments'), true).answer[0].signatures;
const REGISTRAR_LIES = [
  ['minority_obeyed', ({ event }) => (event(is('minority')).taken = true)],
  ['wrongly_refused', ({ event }) => (event((e) => e.code === 'too_few_signatures').code = 'expired')],
  ['wrong_amendment', ({ event }) => lastSignatures(event).pop()],
  ['wrong_amendment', ({ event }) => lastSignatures(event).copyWithin(1, 0, 1)],
];
const isOldHash = (e) => e.type === 'agreed' && e.answer && e.answer.batch.header.epoch < e.seen;
const READER_LIES = [
  ['wrong_agreed', ({ event }) => (event(isOldHash).answer.result.hash = WRONG)],
  ['wrong_agreed', ({ event }) => (event(isOldHash).backers = 1e6)],
  ['wrong_agreed', ({ event }) => (event(isOldHash).from = 1e6)],
  ['wrong_agreed', ({ event }) => (event(isOldHash).seen = 1e6)],
  ['wrong_agreed', ({ event }) => Object.assign(event(isOldHash), { answer: undefined, code: 'not_agreed' })],
  ['false_confirmation', ({ event }) => Object.assign(event((e) => e.confirmed && e.answer && e.project === 0 && !e.from, true), { answer: undefined, code: 'not_agreed' })],
  ['wrong_projects', ({ event }) => (event(is('project list')).projects[0].voters += 1)],
  ['wrong_projects', ({ event }) => (event(is('project list')).sent = Infinity)],
];
const FOLLOWER_LIES = [
  ['follower_cut', ({ event }) => Object.assign(event(is('new client')), event(is('followers')), { cut: 1 })],
  ['follower_cut', ({ event }) => (event(is('followers')).race = [{ held: 10, lost: 1 }, { held: 12, lost: 0 }])],
  ['shut_out', ({ event }) => (event((e) => e.what === 'submission' && !e.code).code = 'busy')],
  ['follower_shut_out', ({ event }) => (event((e) => e.what === 'stream' && !e.code).code = 'busy')],
];

/** Lies for the records of the scenes `rescue-redeems`, `late-repeats`, `summary`, `release`, `tls`, `proposal`, `chain` and `typescript`. Each gets those of the kinds that it has noted. */
const NOTED_LIES = [
  ...['never_redeemed', 'window_misjudged', 'wrong_summary', 'wrong_epoch', 'format_misread', 'tls_failed', 'ceremony_failed', 'not_posted', 'wrong_on_chain'].map((kind) => [kind, ({ event }) => (event((e) => e.type === 'observed' && e.kind === kind).got = WRONG)]),
  ...['wrong_on_chain', 'library_fooled'].map((kind) => [kind, ({ event }) => (event((e) => e.type === 'told' && e.result).result.backers += 1)]),
  ['library_fooled', ({ event }) => (event((e) => e.type === 'told' && e.fate).fate = 'pending')],
];

/** A record gets the lies of the first type of event here that it has. */
const LIES_FOR = {
  observed: NOTED_LIES, told: NOTED_LIES, minority: REGISTRAR_LIES, agreed: READER_LIES, followers: FOLLOWER_LIES,
  'long outage': LIES, ordered: LIES, rescue: RESCUE_LIES, crush: ROOM_LIES, score: FLEET_LIES, fault: RECOVERY_LIES,
};

/** The tools of a lie. They change `events` and `batches`, which begin as shallow copies of the record's. */
function tools(record, findings, events, batches) {
  const { net, figures, sound } = findings;
  const honest = (item) => !record.liars.includes(item.source ?? item.validator);
  function event(wanted, last = false) {
    const i = events[last ? 'findLastIndex' : 'findIndex']((item) => honest(item) && wanted(item));
    return events[i] === record.events[i] ? (events[i] = structuredClone(events[i])) : events[i];
  }
  function batch(epoch) {
    const { entries, ...rest } = record.batches[epoch];
    if (batches[epoch] === record.batches[epoch]) batches[epoch] = { ...structuredClone(rest), entries: [...entries] };
    return batches[epoch];
  }
  const [{ meant } = {}, { from } = {}] = [record.events.find(is('ordered')), figures['registry 1']];
  const outage = record.events.find(is('long outage'))?.at;
  const secretOf = (key) => secretKey(record.seeds[record.keys.indexOf(key)]);
  return {
    event, batch, net, outage, secretOf,
    stays: (validator) => net.eras.slice(-2).every(({ keys }) => keys.includes(record.keys[validator])),
    lost: record.events.find(({ action }) => action === 'wipe')?.at,
    calm: sound.findLast(({ from, to }) => to > Math.max(from + 2.1 * net.genesis.epoch_ms, net.time(net.epochAt(from) + 3.01)))?.from,
    cast: meant?.projects && { from, club: meant.projects[1].project, replaced: meant.submitters[0].submitter },
    /** Turns a report into one of another batch for the same epoch, which every validator of `era` has really signed. */
    twin(report, era = net.eraOf(report.epoch)) {
      report.batch.header.totals.late += 1;
      report.hash = batchHash(report.batch.header);
      report.batch.signatures = era.forge(() => 'batch', report.hash, secretOf);
    },
    /** What the log said about epoch 2, just after it had lost its disk. */
    probe(what, said) {
      const { at } = record.events.find(({ action, servers }) => action === 'wipe' && servers.includes('anchor'));
      events.push({ type: 'probe', source: 'anchor', sent: at + 100, at: at + 110, what, epoch: 2, said });
    },
    entry(wanted) {
      const { entries } = batch(record.batches.findIndex((whole) => whole.entries.some(wanted)));
      const i = entries.findIndex(wanted);
      return (entries[i] = { ...entries[i] });
    },
    calmBatch: () => batch(record.batches.findIndex((whole, epoch) => !troubleOf(whole.batch.header) && whole.results.some(({ hash }) => hash) && findings.wasHealthy(epoch))),
    /** Has a header state these numbers after its handicaps. */
    trouble(whole, numbers) {
      const { schedule } = whole.batch.header;
      schedule.handicaps_ms = [...schedule.handicaps_ms.slice(0, schedule.order.length), ...numbers];
      return whole;
    },
    /** Adds votes that were sent long before the cutoff, and never got through. They tie with one of our hashes, and `more` join them. */
    lose(whole, more) {
      const [{ epoch }, { project, backers, submitters }] = [whole.batch.header, whole.results.findLast((it) => it.hash && it.project < record.genesis.projects)];
      const voters = new Set(whole.entries.filter(({ claim }) => claim.project === project).map(({ claim }) => claim.submitter));
      const absent = record.genesis.submitters.map((key, submitter) => ({ key, submitter })).filter(({ submitter }) => submitter >= record.firstOwn && !voters.has(submitter));
      const items = absent.slice(0, 2 * backers - submitters + more).map(({ key, submitter }) => ({ key, code: 'unreachable', claim: { project, epoch, submitter, hash: WRONG } }));
      events.push({ type: 'ask', insists: true, sent: net.time(epoch + 1) - 60000, at: net.time(epoch + 1) - 60000, items });
    },
    slipIn: (epoch, claim) => batch(epoch).entries.push({ claim, listing: 'counted' }),
    drop({ claim, receipt }) {
      for (let epoch = claim.epoch; epoch <= receipt.parcel.header.epoch; epoch++) {
        batch(epoch).entries = batch(epoch).entries.filter((entry) => compareClaims(entry.claim, claim));
      }
    },
    retime: (epoch, at) => events.forEach((item, i) => item.type === 'report' && item.epoch === epoch && (events[i] = { ...item, at })),
    /** A claim of ours that was refused once the first amendment was in force, and that no other key signed. */
    refused(code) {
      const wanted = ({ claim, key, code: got }) => key && got === code && claim.epoch > from && claim.project === meant.projects[0].project + 1;
      const [{ claim }] = record.events.find((e) => honest(e) && e.items && wanted(e.items[0])).items;
      return [claim.epoch, claim];
    },
    isTimelyAndHonest: ({ claim, receipt: { parcel: { header } } }) => header.epoch === claim.epoch && !record.liars.includes(record.keys.indexOf(net.eraOf(header.epoch).keys[header.lane])),
    /** A receipt from the first request for its claim, after the outage: the volleys are sent only once. */
    sentOnce: (e) => isAcked(e) && e.sent > outage && e.items[0].claim.project === record.genesis.described.length,
  };
}

/** Gives how many lies were told, and the kinds of violation that should have been seen and were not. */
function doctor(record, honest) {
  const times = ({ violations }, kind) => violations.filter((violation) => violation.kind === kind).length;
  const has = (type) => record.events.some(is(type));
  const suited = LIES_FOR[Object.keys(LIES_FOR).find(has)];
  const lies = suited.filter(([kind]) => suited !== NOTED_LIES || record.events.some((event) => event.kind === kind));
  const missed = Object.keys(KINDS).filter((kind) => !Object.values(LIES_FOR).flat().some(([name]) => name === kind));
  for (const [kind, lie] of lies) {
    const [events, batches] = [[...record.events], [...record.batches]];
    try {
      lie(tools(record, honest, events, batches));
      if (times(check({ ...record, events, batches }), kind) <= times(honest, kind)) missed.push(kind);
    } catch (error) {
      missed.push(`${kind} (${error.message})`);
    }
  }
  return { lies: lies.length, missed };
}

module.exports = { doctor };

if (require.main === module) {
  load(process.argv[2]).then((record) => {
    const { lies, missed } = doctor(record, check(record));
    console.log(`caught ${lies - missed.length} of ${lies} doctored records ${missed}`);
    process.exitCode = missed.length ? 1 : 0;
  });
}

// Checks a record against the promises. To check a saved one again: node check.js DIR
'use strict';
const fs = require('node:fs');
const path = require('node:path');
const { isDeepStrictEqual: same } = require('node:util');
const { HEDGE_MS, STALE_MS } = require('./client');
const { GIVEN_UP, STOPPED, STRAINED, isGivenUp, isWithheld, tally, troubleOf } = require('./counting');
const {
  Entry, Network, Registry, Result, amendmentHash, attempt, batchHash, claimId, commits, compareClaims, countedFate, decodeBatch, firstEpochOf,
  handoverHash, need, noResult, provenRows, statementOf,
} = require('./formats');

/** Each kind of violation, and the promises in README.md that it breaks. */
const KINDS = {
  rival_batches: 'B13', replaced_served: 'B14', unsigned_batch: 'B5', wrong_contents: 'B14',
  invalid_receipt: 'B15', void_receipt: 'B15', receipt_not_honoured: 'B16', receipt_thrown_away: 'B16 B27', never_redeemed: 'D107', wrong_late_mark: 'B16', too_few_digests: 'B6',
  listed_twice: 'B17', never_signed: 'B4', wrong_conflict_mark: 'B17', wrong_result: 'B4 B18', wrong_totals: 'B4',
  overdue_counted: 'D104', minority_result: 'D105', result_without_quorum: 'D105', outage_unnoticed: 'D105', wrong_trouble: 'B4 D105', withheld_without_cause: 'D106',
  out_of_order: 'B19', broken_link: 'B19', gap_not_empty: 'B19', early_batch: 'D15', batch_lost: 'B20', history_missing: 'D36', log_rewritten: 'B5 B20', entries_lost: 'B28',
  receipt_without_quorum: 'B21', batch_without_quorum: 'B21', not_refused: 'D9', slow_resume: 'B22', stalled: 'B22',
  stale_answer: 'B24 B26', ready_too_soon: 'B26 D21', wrongly_refused: 'B24 D30', wrong_fate: 'D19', wrong_statement: 'B14 D19 D121', voted_too_soon: 'B25',
  never_recovered: 'D36', slow_recovery: 'D36', not_allowed: 'D51', wrong_registry: 'D52', wrong_amendment: 'D52', amendment_stalled: 'D53', false_success: 'D57',
  wrong_handover: 'D61', observer_differs: 'D26', honest_accused: 'D42', died_unasked: 'D44', false_verdict: 'D4', secret_taken: 'D45', procedure_failed: 'D59 D64',
  denied_without_quorum: 'D75', cacheable: 'D76', window_misjudged: 'D12 P80', wrong_summary: 'D124', wrong_epoch: 'D125',
  bundle_split: 'D77', no_retry_time: 'D78', kept_waiting: 'D79', turned_away: 'D80',
  vote_lost: 'D82', voted_twice: 'D83', false_report: 'D84', wrong_score: 'D85',
  minority_obeyed: 'D89', wrong_agreed: 'D90', false_confirmation: 'D91', wrong_projects: 'D92', follower_cut: 'D93', shut_out: 'D47', follower_shut_out: 'D47',
  format_misread: 'D50', not_posted: 'D88 D96', wrong_on_chain: 'D95', library_fooled: 'D97', tls_failed: 'D98', ceremony_failed: 'D99',
};
/** The kinds that a machine which is too busy can cause. */
const TIMED = ['slow_resume', 'stalled', 'not_refused', 'slow_recovery', 'stale_answer', 'ready_too_soon', 'kept_waiting', 'vote_lost'];
/** The faults that take a server's data from it. */
const LOSSES = ['wipe', 'rollBack', 'rollBackMachines', 'damage'];

/** The time for a request to reach a validator's next beat, and for the answer to reach us. */
const TRANSIT_MS = 500;
/** A validator refuses once it has heard no quorum for 1.5 s. */
const REFUSE_MS = 1500 + TRANSIT_MS;
/** The wait of a request that states none. */
const DEFAULT_WAIT_MS = 2400;
/** A submission is packed or refused when its wait is over, or when its lane closes: within 160 ms of its cutoff. */
const OVERDUE_MS = 160 + TRANSIT_MS;
/** One that was packed at that last moment has this much longer for its certificate. */
const FLIGHT_MS = 1500;
/** For how long after its cutoff a vote may still be taken as timely. */
const OVERTIME_MS = 1000;
/** A vote may wait this long without being a sign of overload. */
const SILENCE_MS = 1500;
/** A validator that gives every receipt sooner than this is plainly not strained. */
const PROMPT_MS = 500;
/** A calm epoch is closed by this long after its cutoff. */
const CLOSING_MS = 3600;
/** Packets that were sent before a fault may arrive for this long. */
const LINK_MS = 300;
/** All clocks are this machine's, so only rounding and the validators' own corrections can make a batch look early. */
const CLOCK_MS = 50;
/** The refusals that tell a client that its submission can never be taken. */
const FINAL_REFUSALS = ['unknown_submitter', 'unknown_project', 'revoked', 'retired', 'not_assigned', 'bad_signature', 'malformed'];

function why(verify) {
  try { verify(); } catch (error) { return error.message; }
  return null;
}

/** Remembers what `compute` gave for one pair of objects, since a doctored record shares most of its objects. */
function remembered(compute) {
  const outer = new WeakMap();
  return (first, second, ...rest) => {
    const inner = outer.get(first) ?? outer.set(first, new WeakMap()).get(first);
    if (!inner.has(second)) inner.set(second, compute(first, second, ...rest));
    return inner.get(second);
  };
}

/** What `verify` gives, or its `problem`. It is `astray` if it verifies only in another history: a replaced one, or a second one. */
function judge(net, verify) {
  const found = {};
  found.problem = why(() => (found.value = verify(net)));
  if (found.problem) found.astray = net.others.some((other) => !why(() => (found.value = verify(other))));
  return found;
}

const judgeHeader = remembered((net, batch) => ({ hash: batchHash(batch.header), ...judge(net, (reader) => reader.verifyHeader(batch)) }));
const judgeResults = remembered((batch, results) => commits(batch.header.results, Result, results));
const judgeEntries = remembered((registry, whole) => whole.entries.map(({ claim }) => claim).filter((claim) => registry.refusal(claim)));
const judgeReceipt = remembered((net, { receipt, claim }) => judge(net, (reader) => reader.verifyReceipt(receipt, claim)));
const judgeFate = remembered((net, { claim, proofs }) => judge(net, (reader) => reader.provenFate(claim, proofs)));
const rebuilt = remembered((_, whole) => statementOf(whole));
const firstRegistry = remembered((genesis) => new Registry(genesis));
const amended = remembered((registry, change) => registry.amended(change));

function findEntry({ entries }, claim) {
  for (let [low, high] = [0, entries.length]; low < high;) {
    const middle = (low + high) >> 1;
    const order = compareClaims(entries[middle].claim, claim);
    if (order === 0) return entries[middle];
    if (order < 0) low = middle + 1;
    else high = middle;
  }
  return undefined;
}

/** Recounts one batch from its entries. */
const recount = remembered((_, whole, firstOwn, mayBeVoid) => {
  const { batch: { header }, results, entries } = whole;
  const [found, late, own, projects] = [[], [], [], new Map()];
  if (whole.hollow) return { found: [['entries_lost', 'nobody gave us its entries']], late, own, projects, totals: {} };
  // After an outage, an earlier release lists all of an epoch's own claims as late.
  const isTimely = ({ claim }) => claim.epoch === header.epoch;
  const isVoid = mayBeVoid && entries.some(isTimely) && entries.every(({ listing }) => listing === 'late');
  entries.forEach((entry, i) => {
    const { claim, listing } = entry;
    if (i && compareClaims(entries[i - 1].claim, claim) >= 0) found.push(['listed_twice', claimId(claim)]);
    if (claim.epoch > header.epoch || (isVoid || claim.epoch < header.epoch) !== (listing === 'late')) found.push(['wrong_late_mark', claimId(claim)]);
    if (claim.submitter >= firstOwn) own.push(claim);
    if (isVoid || !isTimely(entry)) return late.push(claim);
    const votes = projects.get(claim.project) ?? projects.set(claim.project, new Map()).get(claim.project);
    return (votes.get(claim.submitter) ?? votes.set(claim.submitter, []).get(claim.submitter)).push(entry);
  });

  let conflict = 0;
  const expected = [...projects].map(([project, votes]) => {
    for (const vote of votes.values()) {
      if (vote.length > 1) conflict += vote.length;
      if (vote.some(({ listing }) => (listing === 'conflict') !== vote.length > 1)) found.push(['wrong_conflict_mark', claimId(vote[0].claim)]);
    }
    return tally(project, [...votes.values()].map((vote) => vote.map(({ claim }) => claim.hash)), troubleOf(header));
  });
  const totals = { late: late.length, conflict, no_consensus: expected.filter(({ hash }) => hash === null).length };

  if (!same(results, expected)) found.push(['wrong_result', JSON.stringify(results.find((result, i) => !same(result, expected[i])))]);
  if (!same(header.totals, totals)) found.push(['wrong_totals', JSON.stringify(totals)]);
  if (!commits(header.entries, Entry, entries) || !commits(header.results, Result, results)) found.push(['wrong_contents', 'the roots differ']);
  if (!header.digests.length && entries.length + results.length) found.push(['gap_not_empty', `${entries.length} entries`]);
  return { found, late, own, projects, totals, isVoid };
});

/**
 * A verifier that starts from the genesis alone, and follows the handovers in the batches and the rescues that the log took.
 * Its `others` are all the verifiers that could be made from what anyone showed us.
 */
const networks = new Map();
function followed({ genesis, batches, events }) {
  const place = ({ header, rescue }) => (rescue ? firstEpochOf(rescue) - 0.5 : header.epoch);
  const rescues = (type) => [...new Map(events.filter((event) => event.type === type).map(({ signed }) => [handoverHash(signed), signed])).values()];
  const handovers = [...batches.map(({ batch }) => batch).filter(({ header }) => header.handover), ...rescues('rescue')].sort((a, b) => place(a) - place(b));
  const shown = events.filter(({ type, batch }) => type === 'report' && batch.header.handover).map(({ batch }) => batch);
  const all = new Map([...shown, ...rescues('stray rescue'), ...handovers].map((item) => [handoverHash(item), item]));
  const name = JSON.stringify([genesis.start_ms, handovers, [...all.keys()]]);
  if (!networks.has(name)) {
    const net = new Network(genesis);
    const others = [new Network(genesis, net.eras)];
    for (const other of others) others.push(...[...all.values()].flatMap((item) => attempt(() => other.after(item)) ?? []));
    networks.set(name, { net: Object.assign(net, { others }), handovers, problems: handovers.map((item) => why(() => net.follow(item))).filter(Boolean) });
  }
  return networks.get(name);
}

const within = (spans, from, to) => spans.some((span) => span.from < from && to < span.to);
const resultIn = (whole, project) => whole.results.find((result) => result.project === project) ?? noResult(project);

class Audit {
  violations = [];
  counts = {};
  figures = {};
  #byType = new Map();
  #hashes = new Map();
  #spans = new Map();
  /** For each epoch: when anyone first showed it, when the anchor log did, and the registry that was in force in it. */
  #final = [];
  #anchored = [];
  /** When anyone first showed a batch of each epoch, and when each receipt came, even if a rescue then replaced them. */
  #made = [];
  #served = [];
  #rivals = new Set();
  #registries = [];
  /** For each claim that we signed: when we first sent it, and with which keys. */
  #sent = new Map();
  #receipts = [];

  constructor(record) {
    Object.assign(this, record, followed(record));
    for (const event of this.events) (this.#byType.get(event.type) ?? this.#byType.set(event.type, []).get(event.type)).push(event);
    const overdrawn = this.spans('overdrawn', (state) => state.eras.some((era) => this.members(era).filter(this.isSound(state)).length < era.quorum));
    const [[rescue], [planted], snapshots] = [this.all('rescue'), this.all('planted'), this.all('fault').find(({ action }) => action === 'rollBackMachines')];
    /** When and why the run left the fault model, if it did. */
    this.outside = [[overdrawn[0]?.from, 'more than f disks were lost'], [rescue?.at, 'there was a rescue'],
      [snapshots?.at, 'whole machines were rolled back'], [planted?.at, 'a quorum of retired keys was misused']].filter(([at]) => at).map(([at, reason]) => ({ at, reason })).sort((a, b) => a.at - b.at)[0];
    this.rescuedAt = rescue?.at ?? Infinity;
  }

  /** `at` is when the violation was seen, if it did not take the whole run to show. */
  flag = (kind, evidence, at = Infinity) => this.violations.push({ kind, evidence, outside: at >= this.outside?.at });
  when = (time) => `epoch ${((time - this.net.time(0)) / this.genesis.epoch_ms).toFixed(2)}`;
  isSound = ({ forgot }) => (i) => this.honest(i) && !forgot.has(i);
  losses = (server) => this.all('fault').filter(({ action, servers }) => LOSSES.includes(action) && servers.includes(server));
  count = (name, n = 1) => (this.counts[name] = (this.counts[name] ?? 0) + n);
  all = (type) => this.#byType.get(type) ?? [];
  honest = (server) => !this.liars.includes(server);
  members = (era) => era.keys.map((key) => this.keys.indexOf(key));
  finalAt = (epoch) => this.#final[epoch] ?? Infinity;
  anchoredAt = (epoch) => this.#anchored[epoch] ?? Infinity;
  isOfEarlierRelease = (epoch) => this.all('new release').some(({ at }) => this.net.time(epoch) < at);
  recount = (whole) => recount(this.genesis, whole, this.firstOwn, this.isOfEarlierRelease(whole.batch.header.epoch));
  /** A false answer is a violation, unless it came from a liar: then it only has to be seen through. */
  blame = (source, kind, evidence, at) => (this.honest(source) ? this.flag(kind, evidence, at) : this.count(`from liars, and so allowed: ${kind}`));

  isRedeemable = (claim) => this.net.isRedeemable(claim, this.batches[claim.epoch]?.batch.header);

  /** The batch that lists a claim, and how. */
  listing = (claim) => {
    const end = this.isRedeemable(claim) ? Infinity : claim.epoch + this.genesis.limits.late_window + 1;
    for (const whole of this.batches.slice(claim.epoch, end)) {
      const entry = findEntry(whole, claim);
      if (entry) return { whole, epoch: whole.batch.header.epoch, as: entry.listing };
    }
    return undefined;
  };

  fateOf(claim) {
    const listed = this.listing(claim);
    return listed?.as === 'counted' ? countedFate(claim, resultIn(listed.whole, claim.project)) : listed?.as ?? (this.isRedeemable(claim) ? 'redeemable' : 'absent');
  }

  /** Every signed header that anyone shows us, in whatever reply, goes through here. Gives its hash if a quorum signed it. */
  see(batch, source, asked) {
    const [{ epoch }, { hash, problem, astray }] = [batch.header, judgeHeader(this.net, batch)];
    this.count('headers compared');
    if (problem && !astray) this.blame(source, 'unsigned_batch', `epoch ${epoch} from ${source}: ${problem}`);
    if (problem && !astray && !this.honest(source)) return undefined;
    if (astray && asked > this.rescuedAt + STALE_MS) this.blame(source, 'replaced_served', `${source} gave the replaced batch ${epoch}, ${asked - this.rescuedAt} ms after the rescue`);
    if (!astray && (this.#hashes.get(epoch) ?? hash) === hash) this.#hashes.set(epoch, hash);
    else if (!this.#rivals.has(hash)) {
      this.#rivals.add(hash);
      this.flag('rival_batches', `epoch ${epoch}: ${source} gave ${hash.slice(0, 8)}, ${astray ? 'of an era that is over' : 'of the same era'}, and the mesh kept ${this.#hashes.get(epoch)?.slice(0, 8)}`);
    }
    return hash;
  }

  /** Promise 1: whoever shows us a batch shows the same one, and the log never changes its word. */
  agreement() {
    const logged = new Map();
    for (const { batch } of this.batches) this.see(batch, 'the entry lists');
    for (const { source, epoch, hash, batch, results, at, sent = at } of this.all('report')) {
      if (this.see(batch, source, sent) !== hash || epoch !== batch.header.epoch) this.blame(source, 'wrong_contents', `${source} misnames epoch ${epoch}`);
      else this.#made[epoch] ??= at;
      if (results && !judgeResults(batch, results)) this.blame(source, 'wrong_contents', `${source}'s results in epoch ${epoch}`);
      if (hash === this.#hashes.get(epoch)) this.#final[epoch] ??= at;
      if (source !== 'anchor') continue;
      this.#anchored[epoch] ??= at;
      if ((logged.get(epoch) ?? hash) !== hash) this.flag('log_rewritten', `epoch ${epoch} was ${logged.get(epoch).slice(0, 8)}, and then ${hash.slice(0, 8)}`);
      logged.set(epoch, hash);
    }
    for (const { source, epoch, hash, body, hollow } of this.all('body')) {
      const whole = this.batches[epoch];
      if (hollow && !whole?.hollow) this.flag('entries_lost', `${source} has lost the entries of epoch ${epoch}`);
      else if (whole && hash === this.#hashes.get(epoch) && body !== whole.body) this.flag('wrong_contents', `${source}'s entries in epoch ${epoch}`);
      this.count('entry lists compared');
    }
    for (const { answer } of this.all('rivals')) this.count('rivals that the log has kept', answer?.length ?? 0);
  }

  /** Only what was ordered and signed changes the registry or the committee, and from the epoch that the command named. */
  amendments() {
    const { net, genesis } = this;
    for (const problem of this.problems) this.flag('wrong_handover', problem);
    const served = new Map([...this.all('amendments'), ...this.all('ordered')].flatMap(({ answer, signed }) => answer ?? signed ?? []).map((signed) => [amendmentHash(signed.amendment), signed]));
    const ofEdition = (type, kind, number) => this.all(type).find((event) => event.kind === kind && event.number === number);
    const last = { committee: { number: 0, hash: net.hash }, registry: { number: 0, hash: net.hash } };
    const terms = [structuredClone(last)];
    const registries = [firstRegistry(genesis, genesis)];
    // A `registry apply` that we repeat may find its work done, and then uses up a number with an empty amendment.
    const repeats = this.all('command failed').filter(({ command }) => command === 'registry apply').length;
    const empty = { committee: 0, registry: 0 };

    for (const { batch: { header } } of this.batches) {
      const { open } = header.schedule;
      const isRescue = (edition) => net.eras.some(({ hash, rescue }) => rescue && hash === edition.hash);
      for (const { epoch, editions } of open) {
        terms[epoch] ??= editions;
        const changed = Object.keys(editions).some((kind) => !same(terms[epoch][kind], editions[kind]) && !isRescue(editions[kind]));
        if (changed) this.flag('wrong_amendment', `the terms of epoch ${epoch} changed`);
      }
      if (isRescue(open.at(-1).editions.committee)) last.committee = open.at(-1).editions.committee;
      for (const [kind, edition] of Object.entries(open.at(-1).editions).filter(([name, next]) => !same(next, last[name]))) {
        const problem = why(() => {
          const signed = served.get(edition.hash);
          need(signed?.amendment.number === edition.number, 'nobody serves it');
          const change = signed.amendment.change[kind];
          if (kind === 'registry') registries[edition.number] = amended(registries.at(-1), change);
          net.verifyAmendment(signed, last[kind], net.eraOf(header.epoch));
          need(kind === 'registry' || same(change, header.handover), 'the handover is not the council that was signed');
          if (empty.registry < repeats && same(change, { projects: [], submitters: [] })) {
            empty.registry++;
            return;
          }
          const order = edition.number - empty[kind];
          need(same(kind === 'registry' ? change : change.validators.map(({ key }) => key).sort(), ofEdition('ordered', kind, order)?.meant), 'it is not what we ordered');
          const from = kind === 'registry' ? open.at(-1).epoch : net.eras.find(({ number }) => number === edition.number).from;
          // `registry apply` names the first epoch. `amend submit` names one in which the era is in force, which is later after a gap or a rerun.
          const said = ofEdition('applied', kind, order);
          const [named, latest] = [said?.from ?? from, kind === 'registry' || !said ? from : net.epochAt(said.at) + genesis.limits.window];
          need(from <= named && named <= Math.max(from, latest), `the command named epoch ${named}, but it holds from ${from}`);
          this.figures[`${kind} ${edition.number}`] = { handed_in: net.epochAt(ofEdition('ordered', kind, order).at), applied: header.epoch, from };
        });
        if (problem) this.flag('wrong_amendment', `${kind} ${edition.number}, applied in epoch ${header.epoch}: ${problem}`);
        last[kind] = edition;
        this.count(`amendments of the ${kind}`);
      }
    }
    terms.forEach(({ registry }, epoch) => (this.#registries[epoch] = registries[registry.number]));

    for (const { kind, number } of this.all('ordered').filter((order) => last[order.kind].number - empty[order.kind] < order.number)) {
      const said = ofEdition('applied', kind, number)?.text.trim();
      this.flag(said ? 'false_success' : 'amendment_stalled', `${kind} ${number} was never applied${said ? `, but the command said: ${said}` : ''}`);
    }
    for (const event of this.all('stuck')) this.flag('procedure_failed', event.why, event.at);
    for (const { text, at } of this.all('secret taken')) this.flag('secret_taken', text, at);
    for (const _ of this.all('planted')) this.count('batches that an impostor has served');
    for (const { count } of this.all('gateways killed')) this.count('gateways killed', count);
    for (const { lie } of this.all('gateway lied')) this.count(`a gateway's lies: ${lie}`);
    for (const { command } of this.all('refused')) this.count(`refusals by ${command}`);
    for (const { what, allowed, status, text, at } of this.all('verdict')) {
      if (!allowed.includes(status)) this.flag('false_verdict', `verify exits ${status} on ${what}: ${text}`, at);
      this.count('files given to tidemark verify');
    }
    for (const { command } of this.all('command failed')) this.count(`failures of ${command}, which we repeated`);
    for (const { source, what, status, code } of this.all('forged amendment')) {
      if (status === 200) this.blame(source, 'wrong_amendment', `${source} took an amendment that was ${what}`);
      this.count(`forged amendments: ${code ?? status}`);
    }
    for (const { source, answer } of this.all('handovers')) {
      for (const item of answer ?? []) if (item.header) this.see(item, source);
      if (!same(answer?.map(handoverHash), this.handovers.map(handoverHash))) this.flag('wrong_handover', `${source}'s list`);
    }
    for (const { source, subject, answer } of this.all('amendments')) {
      const chain = answer?.map(({ amendment }) => amendmentHash(amendment));
      if (!chain || !subject.startsWith(chain[0]) || answer.length !== answer[0].amendment.number) this.flag('wrong_amendment', `${source} does not serve ${subject}`);
    }
    for (const topic of ['submitters', 'projects']) {
      for (const { source, subject, answer } of this.all(topic)) {
        const truth = registries.at(-1)[topic][subject] ?? {};
        if (Object.entries(truth).some(([field, value]) => !same(answer?.[field], value))) this.flag('wrong_registry', `${source} on ${topic}/${subject}: ${JSON.stringify(answer)}`);
        this.count('answers about the registry');
      }
    }
  }

  /** Promise 2: every receipt is valid and honoured. Nor is a good submission ever told that it is hopeless. */
  receipts() {
    const { net } = this;
    for (const { sent, items } of this.all('ask')) {
      for (const { claim, key } of items.filter((item) => item.key)) {
        const known = this.#sent.get(claimId(claim)) ?? this.#sent.set(claimId(claim), { since: sent, keys: new Set() }).get(claimId(claim));
        known.since = Math.min(known.since, sent);
        known.keys.add(key);
      }
    }
    for (const { claim, at } of this.all('fleet vote').filter((vote) => !this.#sent.has(claimId(vote.claim)))) {
      this.#sent.set(claimId(claim), { since: at, keys: new Set([this.genesis.submitters[claim.submitter]]) });
    }
    for (const { validator, sent, at, items } of this.all('ask')) {
      for (const item of items) {
        const { claim, key, receipt, code } = item;
        const id = claimId(claim);
        if (!key) this.count('forgeries sent');
        if (key && FINAL_REFUSALS.includes(code)) {
          const firstOpen = this.#final.findLastIndex((time) => time < sent) + 1;
          const allowed = this.#registries.slice(firstOpen, Math.max(firstOpen, net.epochAt(at)) + 2).every((registry) => !registry?.refusal(claim, key));
          if (allowed) this.blame(validator, 'wrongly_refused', `${id} got ${code} from ${validator} in ${this.when(sent)}`, at);
          else this.count(`rightly refused as ${code}`);
        }
        if (code === 'too_late' && claim.epoch + this.genesis.limits.late_window >= net.epochAt(at + CLOCK_MS)) {
          this.blame(validator, 'wrongly_refused', `${id} got ${code} from ${validator} in ${this.when(at)}`, at);
        }
        if (code) continue;
        const { value: deadline, problem, astray } = judgeReceipt(net, item);
        if (problem && !astray) {
          this.blame(validator, 'invalid_receipt', `${id} from ${validator}: ${problem}`);
          continue;
        }
        if (receipt.kind === 'listed') this.see(receipt.batch, validator, sent);
        const [listed, acks, since] = [this.listing(claim), receipt.parcel?.acks, this.#sent.get(id)?.since];
        const evidence = `${id} from ${validator} in ${this.when(at)}, due by ${deadline}`;
        this.count('receipts followed up');
        if (astray && (sent > this.rescuedAt || this.rescuedAt === Infinity)) {
          this.flag('void_receipt', evidence);
          continue;
        }
        // Those who acked it, and whose disks came to no harm afterwards. A rescue could have had it from them.
        const holders = (acks?.signers ?? []).map((seat) => this.members(net.openerOf(deadline))[seat]).filter((i) => this.losses(i).every((loss) => loss.at < sent));
        if (listed?.epoch <= deadline) this.count('receipts honoured');
        else if (this.stopped && deadline >= this.batches.length) this.count('receipts left open by a mesh that has stopped, as it should');
        else if (deadline >= this.batches.length) this.flag('receipt_not_honoured', `${evidence}, which never came`);
        else if (at < this.rescuedAt && this.rescuedAt < Infinity && holders.length) this.flag('receipt_thrown_away', `${evidence}, was on the intact disk of ${holders}`);
        else this.flag('receipt_not_honoured', evidence);
        if (!this.#sent.has(id)) this.flag('never_signed', `a receipt for ${id}`);
        this.#served.push({ at, since });
        if (astray) continue;
        this.#receipts.push({ id, claim, validator, at, deadline, since, acks, lane: receipt.parcel?.header.lane });
        if (listed) this.count(`receipts listed as ${listed.as}`);
        this.count(`receipts of era ${net.eraOf(deadline).number}`);
        if (!this.honest(validator)) this.count('receipts given by liars');
      }
    }
    this.count('submissions sent', this.#sent.size);
    this.count('submissions receipted', new Set(this.#receipts.map(({ id }) => id)).size);
  }

  /** A statement is the one that its batch must have, and covers all who were asked about. Since it settles that batch, no rescue may outdate it. */
  statements() {
    const signatures = new Map();
    for (const { source, sent, at, epoch, submitters, proof, code } of this.all('statement')) {
      this.count(`statements: ${code ?? 'proved'}`);
      if (code === 'not_final' && this.finalAt(epoch) < sent) this.blame(source, 'stale_answer', `${source} has no final batch ${epoch} for a statement`, at);
      if (code || !this.honest(source) || !this.batches[epoch] || this.batches[epoch].hollow) continue;
      const { statement, signature } = proof.statement;
      if (!signatures.has(statement.batch)) signatures.set(statement.batch, signature);
      const problem = why(() => {
        need(same(statement, rebuilt(this.genesis, this.batches[epoch])), 'it is not that of the batch');
        need(signature === signatures.get(statement.batch), 'another server gave another signature');
        provenRows(proof, submitters);
      });
      if (problem) this.flag('wrong_statement', `${source}, for epoch ${epoch}: ${problem}`);
    }
  }

  /** Every fate and every single result is proved, and agrees with the entry lists. */
  proofs() {
    for (const event of this.all('fate')) {
      const { source, claim, proofs, code } = event;
      if (code) continue;
      const truth = this.fateOf(claim);
      const { value: proven, problem, astray } = judgeFate(this.net, event);
      const hashes = proofs.map(({ batch }) => this.see(batch, source, event.sent));
      if (astray || (!problem && hashes.some((hash) => this.#rivals.has(hash))) || claim.epoch + proofs.length > this.batches.length) continue;
      const said = event.fate === 'unknown' ? 'pending' : event.fate ?? proven;
      const evidence = `${claimId(claim)}: ${source} says ${said} and proves ${problem ?? proven}, but it is ${truth}`;
      // api.md: a claim is `redeemable` until a batch after its window lists it, and `/v1/outcomes` goes on saying so.
      const listedIn = this.listing(claim)?.epoch;
      const wasRedeemable = listedIn > claim.epoch + this.genesis.limits.late_window && (!event.fate || event.sent < this.anchoredAt(listedIn) + STALE_MS);
      if (!problem && ![truth, 'pending', wasRedeemable && 'redeemable'].includes(proven)) this.flag('wrong_fate', evidence);
      else if (problem || said !== proven) this.blame(source, 'wrong_fate', evidence);
      this.count(`fates ${event.fate ?? proven}`);
    }
    for (const { source, epoch, project, result, batch, proof } of this.all('result')) {
      const [proven, hash] = [attempt(() => this.net.provenResult(batch.header, proof, project)), this.see(batch, source)];
      if (this.#rivals.has(hash) || !this.batches[epoch]) continue;
      if (hash !== this.#hashes.get(epoch) || !same(result, proven) || !same(result, resultIn(this.batches[epoch], project))) {
        this.flag('wrong_result', `${source}'s proof for project ${project} in epoch ${epoch}`);
      }
      this.count('result proofs');
    }
  }

  /** Promises 3 and 4: each batch adds up, lists nothing again, unsigned or forbidden, and links to the one before. */
  contents() {
    const { net, batches } = this;
    batches.forEach((whole, epoch) => {
      const [{ header }, registry] = [whole.batch, this.#registries[epoch]];
      const { found, late, own, totals } = this.recount(whole);
      for (const [kind, evidence] of found) this.flag(kind, `epoch ${epoch}: ${evidence}`);
      for (const claim of late) {
        if (batches.slice(claim.epoch, epoch).some((earlier) => findEntry(earlier, claim))) this.flag('listed_twice', `${claimId(claim)}, again in epoch ${epoch}`);
        if (claim.epoch + this.genesis.limits.late_window < epoch && !this.isRedeemable(claim)) this.flag('wrong_late_mark', `${claimId(claim)} is past its window`);
      }
      // A redeemed claim is judged by the registry of an epoch that could have carried it.
      const carriers = (claim) => this.#registries.slice(claim.epoch, claim.epoch + this.genesis.limits.late_window + 1);
      const wasAllowed = (claim) => claim.epoch + this.genesis.limits.late_window < epoch && carriers(claim).some((it) => it && !it.refusal(claim));
      for (const claim of registry ? judgeEntries(registry, whole).filter((it) => !wasAllowed(it)) : []) this.flag('not_allowed', `${claimId(claim)} in epoch ${epoch}: ${registry.refusal(claim)}`);
      for (const claim of own) {
        const [keys, key] = [this.#sent.get(claimId(claim))?.keys, registry?.submitters[claim.submitter]?.key];
        if (!keys) this.flag('never_signed', claimId(claim));
        else if (!keys.has(key)) this.flag('not_allowed', `${claimId(claim)} in epoch ${epoch} was signed only by a key that was not in force`);
        if (key !== this.genesis.submitters[claim.submitter]) this.count('entries signed by added or replaced keys');
      }
      if (header.epoch !== epoch || header.previous !== (epoch ? this.#hashes.get(epoch - 1) : net.hash)) this.flag('broken_link', `epoch ${epoch}`);
      if ((header.digests.length || registry) && header.digests.length < net.eraOf(epoch).quorum) this.flag('too_few_digests', `epoch ${epoch}`);
      if (this.finalAt(epoch) < net.time(epoch + 1) - CLOCK_MS) this.flag('early_batch', `epoch ${epoch}, by ${net.time(epoch + 1) - this.finalAt(epoch)} ms`);
      this.count(header.digests.length ? 'batches' : 'gaps');
      this.count('entries recounted', whole.entries.length);
      this.count('results recounted', whole.results.length);
      for (const name in totals) this.count(`of them ${name}`, totals[name]);
    });
  }

  /** Promise 4: no honest server skips or goes back, and none lacks a batch that it had unless we took its disk. */
  order() {
    const [shown, latest] = [new Map(), new Map()];
    for (const { type, action, servers, source, via, asked, epoch, hash, code } of this.events) {
      if (LOSSES.includes(action)) servers.forEach((server) => [shown, latest].map((seen) => seen.delete(server)));
      if (type === 'missing' && !(epoch < this.#anchored.length - this.keeps?.[source])) {
        // The log has no holes, and at the end owes all that it ever had.
        const had = source === 'anchor' ? via === 'end' || epoch < shown.get(source)?.length : shown.get(source)?.[epoch];
        if (had || via === 'end') this.blame(source, had ? 'batch_lost' : 'history_missing', `epoch ${epoch} at ${source} (${via}): ${code}`);
      }
      if (type !== 'report' || this.#rivals.has(hash)) continue;
      if (via === 'latest' ? epoch < latest.get(source) : epoch !== asked) this.blame(source, 'out_of_order', `${source} gave epoch ${epoch} for ${asked ?? via}`);
      if (via === 'latest') latest.set(source, epoch);
      (shown.get(source) ?? shown.set(source, []).get(source))[epoch] = true;
      this.count(`reports by ${via}`);
    }
  }

  /**
   * The spans of time in which `holds(state)`, from our own faults. Harm counts from when it is done
   * (or, if `early`, begun), and a repair from when it is begun. An era is at work from its handover
   * until the next one has a batch.
   */
  spans(name, holds, early = false) {
    if (this.#spans.has(name)) return this.#spans.get(name);
    const all = [...this.keys.keys()];
    const state = { up: new Set(), forgot: new Set(), deaf: new Set(), sides: [all], eras: [this.net.eras[0]] };
    const shownAt = (epoch) => this.all('report').find((report) => report.epoch === epoch && !judgeHeader(this.net, report.batch).problem)?.at ?? Infinity;
    this.eraChanges ??= this.net.eras.filter(({ announced }) => announced >= 0)
      .flatMap((era) => [{ action: 'announce', era, at: shownAt(era.announced) }, { action: 'hand over', at: shownAt(era.from) }]).filter(({ at }) => at < Infinity);
    const changes = [...this.all('fault'), ...this.all('ready'), ...this.all('rescue'), ...this.eraChanges].sort((a, b) => a.at - b.at);
    const found = [];
    for (const { action = 'ready', servers, era, at, begun = at } of changes) {
      if (['kill', 'terminate', 'pause'].includes(action)) servers.forEach((server) => state.up.delete(server));
      if (action === 'start' || action === 'resume') servers.forEach((server) => state.up.add(server));
      if (LOSSES.includes(action)) servers.forEach((server) => state.forgot.add(server));
      if (['ready', 'rescue', 'findDisks'].includes(action)) servers.forEach((server) => state.forgot.delete(server));
      if (action === 'cutFromLog') servers.forEach((server) => state.deaf.add(server));
      if (action === 'joinToLog') servers.forEach((server) => state.deaf.delete(server));
      if (action === 'partition' || action === 'heal') state.sides = action === 'heal' ? [all] : servers;
      if (action === 'announce') state.eras.push(era);
      if (action === 'hand over') state.eras.shift();
      const time = !early && ['kill', 'terminate', 'pause', 'partition'].includes(action) ? at : begun;
      const [open, now] = [found.at(-1)?.to === Infinity, holds(state)];
      if (now && !open) found.push({ from: time, to: Infinity });
      if (!now && open) found.at(-1).to = time;
    }
    return this.#spans.set(name, found).get(name);
  }

  /** Whether a side, or that of one validator, has a quorum of an era's validators that are up and `fit`. */
  quorate({ up, sides }, era, { of, fit = () => true } = {}) {
    return sides.filter((side) => of === undefined || side.includes(of))
      .some((side) => this.members(era).filter((i) => side.includes(i) && up.has(i) && fit(i)).length >= era.quorum);
  }

  /** The spans in which no quorum of an era, liars included, could meet at all, or with the validator `of`. */
  outages = (era, of) => this.spans(`outages ${era.number} ${of}`, (state) => !this.quorate(state, era, { of }));

  /** Promise 3: an overdue vote decides nothing. */
  timeliness() {
    const { net } = this;
    const lateMs = (claim) => this.#sent.get(claimId(claim))?.since - net.time(claim.epoch + 1);
    const overdue = (claim, how) => lateMs(claim) > OVERTIME_MS + CLOCK_MS && this.flag('overdue_counted', `${claimId(claim)}, first sent ${lateMs(claim)} ms after its cutoff, ${how}`);
    for (const { claim, deadline, lane } of this.#receipts.filter(({ acks }) => acks)) {
      const owner = this.members(net.openerOf(deadline))[lane];
      if (deadline === claim.epoch && this.honest(owner)) overdue(claim, `was taken as timely by ${owner}`);
    }
    this.batches.forEach((whole, epoch) => {
      const { own, isVoid } = this.recount(whole);
      // A liar can put one in its own lane, and so have it listed. Its project must then get no hash.
      const weighs = ({ project }) => this.members(net.eraOf(epoch)).every(this.honest) || resultIn(whole, project).hash !== null;
      for (const claim of own) if (claim.epoch === epoch && !isVoid && lateMs(claim) > 0 && weighs(claim)) overdue(claim, 'counted');
    });
  }

  /** Promise 3: a hash is also that of all the votes that honest clients sent in time, whether or not they got through. */
  turnout() {
    const { net, genesis: { epoch_ms: epochMs } } = this;
    const insisted = this.all('ask').filter(({ insists }) => insists).flatMap(({ sent, items }) => items.map((item) => ({ ...item, sent })));
    const sentFor = new Map();
    for (const { claim, key, sent } of insisted) {
      const whole = this.batches[claim.epoch];
      if (!key || !whole || this.#registries[claim.epoch]?.refusal(claim, key)) continue;
      // However short the epochs are, a calm one owes nothing to a client that has had no time to get past f faulty validators.
      const failoverMs = troubleOf(whole.batch.header) ? 0 : Math.max(3000, (net.eraOf(claim.epoch).f + 1) * HEDGE_MS);
      if (sent + Math.max(epochMs / 4, failoverMs) > net.time(claim.epoch + 1)) continue;
      const name = `${claim.epoch} ${claim.project}`;
      (sentFor.get(name) ?? sentFor.set(name, []).get(name)).push(claim);
    }
    for (const claims of sentFor.values()) {
      const [{ epoch, project }] = claims;
      const whole = this.batches[epoch];
      if (whole.hollow || this.isOfEarlierRelease(epoch)) continue;
      const counted = [...this.recount(whole).projects.get(project)?.values() ?? []].flat().map(({ claim }) => claim);
      const ballots = new Map();
      for (const { submitter, hash } of [...claims, ...counted]) ballots.set(submitter, [...new Set([...ballots.get(submitter) ?? [], hash])]);
      const [{ hash }, due] = [resultIn(whole, project), tally(project, [...ballots.values()])];
      this.count('results compared with all that we sent');
      if (hash === due.hash) continue;
      if (hash === null) this.count('of them withheld');
      // A troubled epoch goes by the size of a lead, and so may by chance give a hash in an exact tie.
      else if (2 * due.backers === due.submitters && troubleOf(whole.batch.header)) this.count('of them given a hash in an exact tie');
      else this.flag('minority_result', `epoch ${epoch} gives ${hash.slice(0, 8)}, and all that was sent in time makes ${JSON.stringify(due)}`, net.time(epoch + 1));
    }
  }

  /** Promise 3: a header states its epoch's trouble truly, an outage's epoch gives no hash, and a healthy one withholds none. */
  troubles() {
    const { net, genesis: { epoch_ms: epochMs } } = this;
    this.batches.forEach((whole, epoch) => {
      const [{ header }, start, cutoff] = [whole.batch, net.time(epoch), net.time(epoch + 1)];
      const trouble = troubleOf(header);
      if (!header.digests.length && epoch && isGivenUp(this.batches[epoch - 1].batch.header)) {
        if (!same(trouble, { cause: GIVEN_UP, keys: 0, voters: 0, whole: 0 })) this.flag('wrong_trouble', `a rescue gave up the gap ${epoch}, which does not say so`, cutoff);
      } else if (trouble ? !this.fits(trouble, whole) : header.schedule.handicaps_ms.length !== header.schedule.order.length || this.net.eras.some(({ reopened }) => reopened?.includes(epoch))) {
        this.flag('wrong_trouble', `epoch ${epoch} states ${header.schedule.handicaps_ms.slice(header.schedule.order.length)}`, cutoff);
      }
      if (trouble) this.count({ [STRAINED]: 'strained epochs', [STOPPED]: 'stopped epochs' }[trouble.cause] ?? 'epochs given up');

      const outages = this.outages(net.eraOf(epoch)).filter(({ from, to }) => to - from > REFUSE_MS);
      const lostMs = outages.reduce((sum, { from, to }) => sum + Math.max(0, Math.min(to, cutoff) - Math.max(from + LINK_MS, start)), 0);
      if (4 * (epochMs - lostMs) < epochMs) {
        const hashes = whole.results.filter(({ hash }) => hash !== null).length;
        if (hashes) this.flag('result_without_quorum', `epoch ${epoch} had a quorum for ${epochMs - lostMs} ms, and has ${hashes} hashes`, cutoff);
        this.count('epochs that an outage swallowed');
      }
      if (this.isOfEarlierRelease(epoch)) return;
      // The validators' verdicts leave out an epoch's last 24th.
      const shown = outages.find(({ from, to }) => Math.max(from + REFUSE_MS, start + CLOCK_MS) < Math.min(to, cutoff - epochMs / 24));
      if (shown && !trouble && header.digests.length) this.flag('outage_unnoticed', `epoch ${epoch} had no quorum from ${this.when(shown.from)} to ${this.when(shown.to)}`, cutoff);
      if (whole.results.some(isWithheld) && this.wasHealthy(epoch)) this.flag('withheld_without_cause', `epoch ${epoch} states ${JSON.stringify(trouble)}`, cutoff);
    });
  }

  /** Whether a troubled header's numbers are those of its entries and its registry. */
  fits({ cause, keys, voters, whole: wholeVoters }, whole) {
    const { epoch, digests } = whole.batch.header;
    const listed = new Set([...this.recount(whole).projects.values()].flatMap((votes) => [...votes.keys()])).size;
    const registered = this.#registries[epoch]?.submitters.filter(({ key }) => key !== null).length ?? keys;
    const causes = this.net.eras.some(({ reopened }) => reopened?.includes(epoch)) ? [GIVEN_UP] : [STRAINED, STOPPED];
    return causes.includes(cause) && digests.length > 0 && keys === registered && (whole.hollow || voters === listed) && wholeVoters <= voters && voters <= keys;
  }

  /** Whether an epoch opened in time, a sound quorum was there throughout, and it had no overload. */
  wasHealthy(epoch) {
    const { net, genesis: { epoch_ms: epochMs } } = this;
    const [era, start, cutoff] = [net.eraOf(epoch), net.time(epoch), net.time(epoch + 1)];
    const opener = this.batches.findIndex(({ batch }) => batch.header.schedule.open.some((terms) => terms.epoch === epoch));
    // A mesh has two epochs in which to resume, but an honest quorum's new receipt shows that it has.
    const served = this.members(era).every(this.honest) ? this.#served.filter(({ at }) => at < start - SILENCE_MS) : [];
    const since = served.reduce((latest, it) => Math.max(latest, it.since), start - 2 * epochMs);
    const isFit = (i) => (state) => state.up.has(i) && this.isSound(state)(i) && this.quorate(state, era, { of: i, fit: this.isSound(state) });
    const fit = this.members(era).filter((i) => within(this.spans(`fit ${era.number} ${i}`, isFit(i), true), since, cutoff + CLOSING_MS)
      && !this.losses(i).some(({ at }) => start < at && at < this.finalAt(epoch)));
    const asks = this.all('ask').filter(({ validator, sent }) => fit.includes(validator) && start - SILENCE_MS < sent && sent < cutoff + SILENCE_MS);
    // We see only some of a validator's strain. So one sign of it casts doubt on all of them, which only a quorum's prompt receipts remove.
    const signs = asks.filter(({ sent, at }) => sent < cutoff && at - sent >= SILENCE_MS);
    const isRefuted = (sign) => fit.filter((i) => {
      const near = asks.filter(({ validator, sent }) => validator === i && sign.sent <= sent && sent < sign.sent + SILENCE_MS);
      return near.length && near.every(({ sent, at, items }) => at - sent < PROMPT_MS && items[0].code !== 'busy');
    }).length >= era.quorum;
    return fit.length >= era.quorum && this.finalAt(opener) < start && signs.every(isRefuted);
  }

  /** Promise 5: nothing is both begun and finished without a quorum, liars included, and requests are refused. */
  pauses() {
    const { net, outages } = this;
    for (const { validator, since, at, id, deadline, acks } of this.#receipts) {
      if (within(outages(net.eraOf(deadline), acks && validator), since, at)) this.flag('receipt_without_quorum', `${id} from ${validator}`);
    }
    this.#final.forEach((at, epoch) => {
      if (within(outages(net.eraOf(epoch)), net.time(epoch + 1) - CLOCK_MS, at)) this.flag('batch_without_quorum', `epoch ${epoch}`);
    });
    this.figures.slowest_refusal_ms = 0;
    for (const { validator, sent, at, items: [{ code }] } of this.all('ask').filter((ask) => this.honest(ask.validator))) {
      const end = Math.min(at, sent + REFUSE_MS);
      const cutOff = this.spans(`cut off ${validator}`, (state) => !state.eras.some((era) => this.quorate(state, era, { of: validator })));
      if (!within(cutOff, sent, end) || !within(this.spans(`up ${validator}`, ({ up }) => up.has(validator), true), sent, end)) continue;
      if (at - sent > REFUSE_MS) this.flag('not_refused', `${validator} kept a request of ${this.when(sent)} for ${at - sent} ms: ${code}`, at);
      this.count(`without a quorum: ${code ?? 'an earlier receipt'}`);
      this.figures.slowest_refusal_ms = Math.max(this.figures.slowest_refusal_ms, at - sent);
    }
  }

  /** Promise 5: all goes on within two epochs once there is a quorum of honest validators that have their disks. */
  resumes() {
    const { net, genesis: { epoch_ms: epochMs } } = this;
    const whole = (state) => state.eras.every((era) => this.quorate(state, era, { fit: this.isSound(state) }));
    const hearsLog = (state) => state.eras.every((era) => this.quorate(state, era, { fit: (i) => !state.deaf.has(i) }));
    const anchoring = this.spans('anchoring', (state) => whole(state) && hearsLog(state) && state.up.has('anchor'), true);
    const [{ at: trafficEnd }] = this.all('traffic ends');
    /** An epoch is done when it is anchored. If the log could not be reached all the while, it is done when it is final. */
    const doneAt = (epoch, from, to) => (within(anchoring, from, to) ? this.anchoredAt(epoch) : this.#made[epoch] ?? Infinity);
    const stalled = [];
    this.figures.resume_ms = [];
    this.sound = this.spans('whole', whole, true).filter((span) => span.from < trafficEnd);
    for (const { from, to } of this.sound) {
      if (from > net.time(0)) {
        const epoch = net.epochAt(from);
        const receipts = (this.#served.find(({ since }) => since > from)?.at ?? Infinity) - from;
        const batches = epoch ? Math.max(0, doneAt(epoch - 1, from + 1, from + 2 * epochMs) - from) : 0;
        const took = `from ${this.when(from)}: receipts after ${receipts} ms, batches after ${batches} ms`.replaceAll('after Infinity ms', 'never');
        if (Math.min(Math.max(receipts, batches), Math.min(to, trafficEnd) - from) > 2 * epochMs) this.flag('slow_resume', took, from + 2 * epochMs);
        this.figures.resume_ms.push(took);
      }
      for (let epoch = Math.max(0, net.epochAt(from)); net.time(epoch) < Math.min(to, trafficEnd); epoch++) {
        const [cutoff, due] = [net.time(epoch + 1), net.time(epoch + 3)];
        if (due < to && doneAt(epoch, cutoff, due) > due) stalled.push(epoch);
      }
    }
    if (stalled.length) this.flag('stalled', `epochs ${stalled} took over two epochs with a quorum there`, net.time(stalled[0] + 3));
    if (!this.stopped && net.time(this.#anchored.length) < trafficEnd) this.flag('stalled', `no epoch from ${this.#anchored.length} on was ever anchored`);
    this.figures.lag_ms = this.batches.map((_, epoch) => this.anchoredAt(epoch) - net.time(epoch + 1));
  }

  /** A server that lost its disk recovers. A validator does not act again in the epochs that were open to it before. */
  recovery() {
    const { net, genesis: { epoch_ms: epochMs } } = this;
    for (const { server, status, signal, at } of this.all('died')) this.blame(server, 'died_unasked', `${server}: ${signal ?? status}`, at);
    this.figures.recovery_ms = [];
    for (const { action, servers, at } of this.all('fault').filter((fault) => LOSSES.includes(fault.action))) {
      for (const server of servers.filter((i) => !Number.isInteger(i) || net.eraOf(net.epochAt(at)).keys.includes(this.keys[i]))) {
        const ready = this.all('ready').find((event) => event.at > at && event.servers.includes(server));
        if (!ready && !this.stopped) this.flag('never_recovered', `${server}`);
        this.figures.recovery_ms.push([server, ready?.at - at]);
        const found = this.all('fault').some((fault) => fault.action === 'findDisks' && fault.servers.includes(server));
        if (!Number.isInteger(server) || action === 'damage' || found) continue;

        // "Five epochs at most", if nothing else happens meanwhile.
        const started = this.all('fault').find((fault) => fault.at >= at && fault.action === 'start' && fault.servers.includes(server))?.at;
        const due = started + 5 * epochMs;
        const calm = within(this.sound, started, due) && within(this.spans(`up ${server}`, ({ up }) => up.has(server), true), started, due)
          && [...this.eraChanges, ...this.all('fault').filter((fault) => fault.action === 'partition')].every((change) => change.at < started - 3 * epochMs || change.at > due);
        if (calm && ready?.at > due) this.flag('slow_recovery', `${server} took ${ready.at - started} ms`, ready.at);

        // A rescue that comes after the loss begins a new era, in which nobody has acted.
        const held = this.all('report').findLast(({ source, via, at: time }) => source === server && via === 'stream' && time < at);
        const isNew = (era) => era.rescue && this.all('rescue').find(({ signed }) => handoverHash(signed) === era.rescue).at > at;
        const acted = (era, epoch, seats) => !isNew(era) && epoch <= held?.batch.header.schedule.open.at(-1).epoch && seats.includes(era.keys.indexOf(this.keys[server]));
        for (const { id, since, deadline, acks } of this.#receipts) {
          if (since > at && acks && acted(net.openerOf(deadline), deadline, acks.signers)) this.flag('voted_too_soon', `${server} acked ${id}`, since);
        }
        for (const { batch: { header: { epoch, digests } } } of this.batches) {
          if (net.time(epoch + 1) - CLOCK_MS > at && acted(net.eraOf(epoch), epoch, digests)) this.flag('voted_too_soon', `${server} has a digest in epoch ${epoch}`, net.time(epoch + 1));
        }
      }
    }
  }

  /**
   * No validator or observer denies a batch that anyone had shown before we asked. It may say `recovering`, or nothing.
   * Nor does any server say that it is ready before it has caught up.
   */
  staleness() {
    const stale = (kind, { source, sent, at }, epoch, text) => {
      const shown = source === 'anchor' ? this.anchoredAt(epoch) : this.finalAt(epoch);
      if (kind === 'stale_answer' && shown < sent) {
        this.blame(source, kind, `${source} in ${this.when(at)}: ${text} batch ${epoch}, shown ${sent - shown} ms before we asked`, at);
        return;
      }
      const age = sent - this.anchoredAt(epoch);
      if (age > STALE_MS) this.blame(source, kind, `${source} in ${this.when(at)}: ${text} batch ${epoch}, anchored ${age} ms before we asked`, at);
    };
    for (const event of this.all('probe')) {
      const { what, epoch, said } = event;
      // That takes two requests. If we killed a validator in between, its gateway is right to say `recovering` to the second.
      const died = () => this.all('fault').some((fault) => fault.action === 'kill' && fault.servers.includes(event.source) && fault.begun < event.at && fault.at > (event.since ?? event.sent));
      if (what === 'ready' && (said === 'not_final' || (said === 'recovering' && !died()))) stale('ready_too_soon', event, epoch, 'ready, and yet it lacks');
      if (what !== 'ready' && said === 'not_final') stale('stale_answer', event, epoch, `not_final for ${what === 'latest' ? 'the latest, despite' : 'the'}`);
      if (what === 'latest' && said < epoch) stale('stale_answer', event, epoch, `its latest is ${said}, despite`);
      this.count(`probes answered with ${Number.isInteger(said) ? 'a batch' : said}`);
    }
    for (const event of this.all('fate').filter(({ fate }) => fate === 'pending')) {
      stale('stale_answer', event, this.listing(event.claim)?.epoch, 'pending, for a claim in');
    }
  }

  /**
   * A validator without a quorum cannot know where the chain ends. protocol.md lets it rely on its last confirmation
   * until the next batch is due.
   */
  denials() {
    const { net } = this;
    const probes = this.all('probe').filter(({ what, said }) => said === 'not_final' || (what === 'latest' && Number.isInteger(said)));
    for (const { source, sent, at, said, fate } of [...probes, ...this.all('fate').filter((event) => event.fate === 'pending')]) {
      const alone = (state) => state.eras.every((era) => this.members(era).includes(source) && !this.quorate(state, era, { of: source }));
      const blind = this.spans(`alone ${source}`, alone).map(({ from, to }) => ({ from: net.time(net.epochAt(from) + 1), to }));
      const answer = fate ?? (Number.isInteger(said) ? `that ${said} is the latest` : said);
      if (within(blind, sent, at)) this.blame(source, 'denied_without_quorum', `${source} said ${answer} in ${this.when(at)}`, at);
    }
  }

  /** A cache that kept a reply would give it out when it is no longer true. */
  caching() {
    for (const { source, route, at } of this.all('cacheable')) this.blame(source, 'cacheable', `${source}'s reply to ${route}`, at);
  }

  /** Evidence is genuine, and no honest validator is shown to fork, barred or muted, however often it crashed. */
  accusations() {
    const [barred, muted] = [new Set(), new Set()];
    for (const { source, peers } of this.all('muted').filter((event) => this.honest(event.source))) {
      for (const peer of peers) this.honest(peer) ? this.flag('honest_accused', `${source} has muted ${peer}`) : muted.add(peer);
    }
    for (const { source, evidence } of this.all('evidence')) {
      let accused;
      const problem = why(() => (accused = this.keys.indexOf(this.net.verifyEvidence(evidence))));
      if (problem) this.blame(source, 'honest_accused', `${source} serves false evidence: ${problem}`);
      else if (this.honest(accused)) this.flag('honest_accused', `${accused} forked in epoch ${evidence.first.header.epoch}`);
      this.count('pieces of evidence');
    }
    for (const { epoch, barred: lanes } of this.batches.flatMap(({ batch }) => batch.header.schedule.open)) {
      const era = this.net.eraOf(epoch);
      for (const server of lanes.map((lane) => this.members(era)[lane])) {
        if (this.honest(server)) this.flag('honest_accused', `${server} is barred in epoch ${epoch}`);
        barred.add(`${server} in era ${era.number}`);
      }
    }
    Object.assign(this.figures, { barred: [...barred], muted: [...muted] });
  }

  /** A bundle is taken whole or not at all, and the innocent claims of one that is refused are told to come alone. */
  bundles() {
    for (const { validator, flaw, items, at } of this.all('ask').filter((ask) => ask.flaw)) {
      const codes = items.map(({ code }) => code ?? 'a receipt');
      const evidence = `a ${flaw} bundle got ${codes} from ${validator} in ${this.when(at)}`;
      const misnamed = codes.at(-1) === 'unknown_project' && codes.slice(0, -1).some((code) => FINAL_REFUSALS.includes(code));
      if (items.some(({ claim }) => this.listing(claim))) this.flag('bundle_split', `${evidence}, and is listed`, at);
      else if (misnamed || codes.includes('a receipt')) this.blame(validator, 'bundle_split', evidence, at);
      this.count(`${flaw} bundles: ${codes[0]}`);
    }
  }

  /**
   * Every `busy` has a retry time. While a scene keeps up a `crush`, with a quorum at hand, nobody is kept past their wait
   * or their cutoff, nobody is turned away at once by a queue that they had ample time for, and the load is not called an outage.
   */
  waitingRoom() {
    const crushes = this.all('crush').map(({ from, at }) => ({ from, to: at }));
    for (const { client, validator, sent, at, waitMs = DEFAULT_WAIT_MS, items } of this.all('ask').filter((ask) => this.honest(ask.validator))) {
      const busy = items.find(({ code }) => code === 'busy');
      const evidence = `${validator}, asked in ${this.when(sent)} with a wait of ${waitMs} ms, gave ${(busy ?? items[0]).code ?? 'a receipt'} after ${at - sent} ms`;
      if (busy && !(busy.retryMs >= 0)) this.flag('no_retry_time', evidence, at);
      if (!within(crushes, sent, at)) continue;
      const timeLeft = (now) => Math.max(0, Math.min(sent + waitMs, this.net.time(items[0].claim.epoch + 1)) - now);
      const overrun = at - sent - timeLeft(sent);
      if (overrun > OVERDUE_MS + (items.every(({ code }) => code) ? 0 : FLIGHT_MS)) this.flag('kept_waiting', evidence, at);
      if (client === 'crowd' && items.some(({ code }) => ['recovering', 'no_quorum'].includes(code))) this.flag('wrongly_refused', evidence, at);
      if (busy && 2 * busy.retryMs < timeLeft(at)) this.flag('turned_away', `${evidence}, for a queue of ${busy.retryMs} ms`, at);
      this.count(`in a crush, with a wait of ${waitMs} ms: ${(busy ?? items[0]).code ?? 'receipts'} ${at - sent > 1000 ? 'after' : 'within'} 1 s`);
      this.figures.longest_overrun_ms = Math.max(this.figures.longest_overrun_ms ?? 0, overrun);
    }
  }

  /** A fleet's saved votes count, if it was left running until their cutoff. It signs no second hash, and all that it prints is true. */
  fleet() {
    const first = new Map();
    for (const { claim, saved, owed } of this.all('fleet vote')) {
      const place = claimId({ ...claim, hash: '' });
      const fate = this.fateOf(claim);
      if (saved && !first.has(place)) first.set(place, claim.hash);
      const isSecond = (first.get(place) ?? claim.hash) !== claim.hash;
      if (fate === 'conflict' || (isSecond && (saved || !['absent', 'redeemable'].includes(fate)))) this.flag('voted_twice', `${claimId(claim)} is ${fate}`);
      if (owed && ['absent', 'redeemable', 'late'].includes(fate)) this.flag('vote_lost', `${claimId(claim)} is ${fate}`);
      this.count(`a fleet's ${isSecond ? 'second hashes' : `${saved ? 'saved' : 'unsaved'} votes`}: ${fate}`);
    }
    for (const { claim, fate } of this.all('fleet said')) {
      const truth = this.fateOf(claim);
      if (fate ? fate !== truth : ['absent', 'redeemable'].includes(truth)) this.flag('false_report', `${claimId(claim)} is ${truth}, but the fleet said ${fate ?? 'that it has a receipt'}`);
      this.count(`a fleet's ${fate ? 'fates' : 'receipts'} followed up`);
    }
  }

  /** Each key's score is what we count in the batches ourselves. */
  scores() {
    for (const { from, to, submitters, lines } of this.all('score')) {
      const claims = this.batches.flatMap(({ entries }) => entries.map(({ claim }) => claim)).filter(({ epoch }) => from <= epoch && epoch <= to);
      for (const submitter of submitters) {
        const own = claims.filter((claim) => claim.submitter === submitter);
        const truth = { backed: 0, outvoted: 0, no_consensus: 0, late: 0, conflict: 0, missed: to - from + 1 - new Set(own.map(({ epoch }) => epoch)).size };
        for (const claim of own) truth[this.fateOf(claim)]++;
        const said = lines.find(({ key }) => key === `${submitter}` || key.endsWith(this.genesis.submitters[submitter]))?.score;
        if (Object.keys(truth).some((name) => said?.[name] !== truth[name])) this.flag('wrong_score', `${JSON.stringify(said)}, not ${JSON.stringify(truth)}`);
        for (const name in truth) this.count(`scored as ${name}`, truth[name]);
      }
    }
  }

  /** No validator and no command takes an amendment that lacks the registrar's threshold. `amendments` judges those that were applied. */
  registrars() {
    for (const { source, what, taken, code, codes, at } of this.all('minority')) {
      if (taken) this.blame(source, 'minority_obeyed', `${source} took an amendment signed by ${what}, in ${this.when(at)}`, at);
      else if (codes && !codes.includes(code)) this.blame(source, 'wrongly_refused', `${source} said ${code} to an amendment signed by ${what}, in ${this.when(at)}`, at);
      this.count(`amendments signed by ${what}: ${code}`);
    }
  }

  /**
   * A last agreed hash is proved, and meets what was asked. No later one is passed over in a batch that was `seen`, or that anyone
   * had shown before we asked. The log answers only for its own batches, and the command only if it calls its answer confirmed.
   */
  lastAgreed() {
    for (const { source, sent, at, project, backers, from, seen = -1, confirmed, code, answer } of this.all('agreed')) {
      this.count(`last agreed hashes from ${source === 'command' ? `the command, ${confirmed ? '' : 'un'}confirmed` : 'servers'}: ${code ?? 'a hash'}`);
      if (code && code !== 'not_agreed') continue;
      const epoch = answer?.batch.header.epoch ?? -1;
      const suits = (result, when) => result.hash !== null && result.backers >= backers && when >= from;
      const evidence = `${source}, asked in ${this.when(sent)} for project ${project} with ${backers} backers from ${from}, seen ${seen}, gave ${code ?? `epoch ${epoch}`}`;
      if (answer) {
        const [proven, hash] = [attempt(() => this.net.provenResult(answer.batch.header, answer.proof, project)), this.see(answer.batch, source, sent)];
        const isTrue = hash && same(answer.result, proven) && (!this.batches[epoch] || same(proven, resultIn(this.batches[epoch], project)));
        if (!isTrue || !suits(proven, epoch)) this.blame(source, 'wrong_agreed', `${evidence}: ${JSON.stringify(answer.result)}`, at);
      }
      const known = source === 'command' ? this.#final.findLastIndex((time) => confirmed && time < sent)
        : Math.max(seen, (source === 'anchor' ? this.#anchored : this.#final).findLastIndex((time) => time < sent));
      const truth = this.batches.findLastIndex((whole, when) => when <= known && suits(resultIn(whole, project), when));
      if (truth > epoch) this.blame(source, confirmed ? 'false_confirmation' : 'wrong_agreed', `${evidence}, but epoch ${truth} has one`, at);
      if (seen >= 0 && at < this.net.time(seen + 1) - CLOCK_MS) this.blame(source, 'wrong_agreed', `${evidence}, although it cannot have that batch`, at);
    }
  }

  /** A list of projects is that of one edition of the registry, and of none older than had been anchored for a while. */
  projectLists() {
    const listOf = ({ projects, submitters }) => projects.map(({ project, name, access }) => ({
      project, name, access, voters: submitters.filter((one) => one.key && (access === 'open' || (access === 'restricted' && one.projects.includes(project)))).length,
    }));
    const lists = new Map([...new Set(this.all('project list').length ? this.#registries.filter(Boolean) : [])].map((registry) => [registry, listOf(registry)]));
    for (const { source, sent, at, projects, total } of this.all('project list')) {
      const oldest = this.batches[this.#anchored.findLastIndex((time) => time < sent - STALE_MS)]?.batch.header.schedule.open.at(-1).epoch ?? 0;
      const isTrue = total === projects.length && this.#registries.slice(oldest).some((registry) => same(lists.get(registry), projects));
      if (!isTrue) this.blame(source, 'wrong_projects', `${source} in ${this.when(at)}: ${total} projects, ending with ${JSON.stringify(projects.at(-1))}`, at);
      this.count(`lists of ${total} projects`);
    }
  }

  /** A server that is full of followers cuts none off, save for another address's sake, and turns no new client away. */
  followers() {
    for (const { source, what, code, at } of this.all('new client')) {
      if (code) this.flag(what === 'stream' ? 'follower_shut_out' : 'shut_out', `${source} gave ${code} to a new client's ${what} in ${this.when(at)}`, at);
      this.count(`a new client's ${what} at a full server: ${code ?? 'served'}`);
    }
    for (const { source, admitted, cut, behind, refusals, race = [], at } of this.all('followers')) {
      // An address loses a stream only while it holds more than another, so it never ends two below the rest.
      if (race.some(({ held, lost }) => lost && race.some((other) => other.held > held + 1))) this.flag('follower_cut', `${source} left its addresses at ${JSON.stringify(race)}`, at);
      this.count('followers who lost a race', race.reduce((sum, { lost }) => sum + lost, 0));
      if (cut + behind) this.flag('follower_cut', `of ${admitted} followers, ${source} cut off ${cut}, and left ${behind} without a batch`, at);
      for (const { code, retryMs } of refusals) {
        if (code !== 'busy') this.flag('wrongly_refused', `${source} gave a follower ${code}`, at);
        else if (!(retryMs >= 0)) this.flag('no_retry_time', `${source} to a follower`, at);
        this.count(`followers refused as ${code}`);
      }
      this.count('followers admitted', admitted);
    }
  }

  /** What a scene saw is what the docs say. */
  observations() {
    for (const { kind, what, got, expected, at } of this.all('observed')) {
      if (!same(got, expected)) this.flag(kind, `${what} in ${this.when(at)}: ${JSON.stringify(got)}, and not ${JSON.stringify(expected)}`, at);
      this.count(`observed: ${what}`);
    }
  }

  /** Whatever the contract or a client library tells its caller agrees with our own recount. */
  hearsay() {
    for (const { kind, epoch, result, claim, fate, at } of this.all('told')) {
      const truth = claim ? this.fateOf(claim) : this.batches[epoch] && resultIn(this.batches[epoch], result.project);
      if (!same(fate ?? result, truth)) this.flag(kind, `${JSON.stringify(fate ?? result)} for ${claim ? claimId(claim) : `epoch ${epoch}`}, and not ${JSON.stringify(truth)}`, at);
      this.count(`${claim ? 'fates' : 'results'} at second hand`);
    }
  }

  /** An observer answers each question as the validators do. */
  observers() {
    const usual = new Map(this.all('answer').filter(({ source }) => Number.isInteger(source)).map(({ question, answer }) => [question, answer]));
    for (const { source, question, answer } of this.all('answer')) {
      if (answer !== usual.get(question)) this.flag('observer_differs', `${source} on ${question}: ${answer}, not ${usual.get(question)}`);
      if (!Number.isInteger(source)) this.count(`observers' answers compared, with status ${answer.split(' ')[0]}`);
    }
  }
}

function check(record) {
  const audit = new Audit(record);
  for (const part of ['agreement', 'amendments', 'receipts', 'proofs', 'statements', 'contents', 'timeliness', 'turnout', 'troubles', 'order', 'pauses', 'resumes', 'recovery', 'staleness', 'denials', 'caching', 'accusations', 'observers',
    'bundles', 'waitingRoom', 'fleet', 'scores', 'registrars', 'lastAgreed', 'projectLists', 'followers', 'observations', 'hearsay']) audit[part]();
  return audit;
}

function save(dir, { events, ...rest }, binaries) {
  const file = fs.openSync(path.join(dir, 'record.jsonl'), 'w');
  for (const line of [{ ...rest, epochs: binaries.length }, ...events]) fs.writeSync(file, `${JSON.stringify(line)}\n`);
  binaries.forEach((bytes, epoch) => fs.writeFileSync(path.join(dir, `batch-${epoch}.bin`), bytes));
}

async function load(dir) {
  const lines = [];
  for await (const line of (await fs.promises.open(path.join(dir, 'record.jsonl'))).readLines()) lines.push(JSON.parse(line));
  const { epochs, ...rest } = lines.shift();
  const batches = Array.from({ length: epochs }, (_, epoch) => decodeBatch(fs.readFileSync(path.join(dir, `batch-${epoch}.bin`))));
  return { ...rest, events: lines, batches };
}

const ofKind = (violations) => Object.keys(KINDS).map((kind) => [kind, violations.filter((violation) => violation.kind === kind)]).filter(([, found]) => found.length);

/** Prints the counts, the figures and some evidence of each kind of violation. */
function report({ violations, counts, figures }) {
  for (const name of Object.keys(counts).sort()) console.log(`${String(counts[name]).padStart(9)}  ${name}`);
  for (const name in figures) console.log(name, JSON.stringify(figures[name]));
  for (const [kind, found] of ofKind(violations)) {
    console.log(`VIOLATION of ${KINDS[kind]}, ${kind}, ${found.length} times:`);
    for (const { evidence } of found.length > 6 ? [...found.slice(0, 3), { evidence: '…' }, ...found.slice(-2)] : found) console.log(`    ${evidence}`);
  }
}

/** Prints a run's last line, and sets the exit status. A falsified record that the checks let through fails the run too.
 * A scene that must lose something lists the kinds that it `mayShow`, and those only outside the fault model. */
function verdict(name, { violations, counts, events, outside }, { lies, missed = [] } = {}, mayShow = []) {
  const broken = [[false, 'inside the fault model'], [true, `outside the fault model (${outside?.reason})`]].flatMap(([side, label]) => {
    const kinds = ofKind(violations.filter((violation) => violation.outside === side));
    const promises = [...new Set(kinds.flatMap(([kind]) => KINDS[kind].split(' ')))].sort((a, b) => a.localeCompare(b, 'en', { numeric: true }));
    return kinds.length ? `broke ${promises.join(' ')} ${label}: ${kinds.map(([kind, found]) => `${kind} ${found.length}`).join(', ')}` : [];
  });
  const exchanges = events.filter((event) => 'source' in event || 'validator' in event).length;
  const worst = (name) => Math.max(0, ...events.filter(({ type }) => type === 'machine').map((event) => event[name]));
  const isTimed = violations.some(({ kind }) => TIMED.includes(kind));
  const unforeseen = ofKind(violations.filter((violation) => !violation.outside || !mayShow.includes(violation.kind))).map(([kind]) => kind);
  const isTooGood = mayShow.length > 0 && !violations.length;
  process.exitCode = unforeseen.length + missed.length || isTooGood ? 1 : 0;
  console.log(`${process.exitCode ? 'FAIL' : mayShow.length ? 'XFAIL' : 'PASS'} ${name}: ${[
    ...(isTooGood ? ['it should have lost something'] : mayShow.length && unforeseen.length ? [`it may not show ${unforeseen.join(', ')}`] : []),
    ...(broken.length ? broken : ['no promise broken']),
    `${exchanges} exchanges, ${counts['receipts followed up'] ?? 0} receipts followed up, ${counts.batches ?? 0} batches, ${counts['entries recounted'] ?? 0} entries`,
    ...(isTimed ? [`load up to ${worst('load').toFixed(1)} a core, and the checker itself ran up to ${worst('late')} ms late`] : []),
    ...(lies ? [`the doctor's lies: ${lies - missed.length} of ${lies} caught${missed.length ? `, but not ${missed.join(', ')}` : ''}`] : []),
  ].join('; ')}`);
}

module.exports = { KINDS, check, load, report, save, verdict };

if (require.main === module) {
  load(process.argv[2]).then(check).then((findings) => {
    report(findings);
    verdict(path.basename(process.argv[2]), findings);
  });
}

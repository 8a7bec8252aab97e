// An honest submitter and an honest reader. Both note all that they send and get in `mesh.events`.
'use strict';
const http = require('node:http');
const http2 = require('node:http2');
const { setTimeout: sleep } = require('node:timers/promises');
const { LAST_SUBMITTER, attempt, batchHash, claimId, receiptOf, sha256, skim } = require('./formats');
const { random, range, without } = require('./mesh');

/** How long a submitter waits for one validator before it asks the next. */
const HEDGE_MS = 700;
const ASK_MS = 5000;
/** A server may take this long to notice that it has fallen behind: twice the silence after which a peer counts as gone. */
const STALE_MS = 3000;

const until = (time) => sleep(Math.max(0, time - Date.now()));

/** Polls until `condition` holds, and says whether it did by `deadline`. */
async function poll(condition, deadline, everyMs = 100) {
  for (; Date.now() < deadline; await sleep(everyMs)) if (await condition()) return true;
  return false;
}

const reply = (status, headers, bytes) => ({ status, headers, bytes, get json() { return attempt(() => JSON.parse(bytes)); } });
const failure = (error) => ({ status: 0, headers: {}, json: { code: error.name === 'AbortError' ? 'silent' : 'unreachable' } });

/** One HTTP/1.1 request, on a connection of its own unless given an agent. It never throws. */
function request(port, path, { body, timeoutMs = ASK_MS, ...more } = {}) {
  return new Promise((resolve) => {
    const signal = AbortSignal.timeout(timeoutMs);
    const fail = (error) => resolve(failure(signal.aborted ? { name: 'AbortError' } : error));
    const post = body === undefined ? {} : { method: 'POST', headers: { 'content-type': 'application/json' } };
    http.request({ host: '127.0.0.1', port, path, agent: false, signal, ...post, ...more }, (response) => {
      response.toArray().then((chunks) => resolve(reply(response.statusCode, response.headers, Buffer.concat(chunks))), fail);
    }).on('error', fail).end(body);
  });
}

/** If a reply names an era that we don't know, fetches the handovers from the same server, and follows them. */
async function keepUp({ net, apiPort }, server, headers) {
  if (!(Number(headers['tidemark-era']) > net.eras.at(-1).number)) return;
  const { json } = await request(apiPort(server), `/v1/handovers?after=${net.eras.at(-1).number}`);
  if (Array.isArray(json)) net.hear(json);
}

class Submitter {
  #sessions = new Map();
  /** The claims that we have sent, the last epoch that a receipt names, and when we last asked for one that came. */
  claims = [];
  lastDeadline = 0;
  lastServed = 0;
  /** For each deadline, a claim whose receipt names it. */
  due = [];

  /** It keeps one HTTP/2 connection to each validator, which `connect` makes, unless it is `fresh`: then each request makes its own. */
  constructor(mesh, name, { fresh = false, patienceMs = 15000, connect = (validator) => http2.connect(`http://127.0.0.1:${mesh.apiPort(validator)}`) } = {}) {
    Object.assign(this, { mesh, name, fresh, patienceMs, connect, draw: random(`${mesh.opts.seed} ${name} fails over`) });
  }

  #post(validator, path, body, waitMs) {
    const port = this.mesh.apiPort(validator);
    const own = { 'content-type': 'application/json', ...(waitMs === undefined ? {} : { 'tidemark-wait': `${waitMs}` }) };
    if (this.fresh) return request(port, path, { body, headers: own });
    let session = this.#sessions.get(validator);
    if (!session || session.closed || session.destroyed) {
      this.#sessions.set(validator, (session = this.connect(validator).on('error', () => {})));
    }
    return new Promise((resolve) => {
      const headers = { ':method': 'POST', ':path': path, ...own };
      const [stream, chunks] = [session.request(headers, { signal: AbortSignal.timeout(ASK_MS + (waitMs ?? 0)) }), []];
      let head;
      stream.on('response', (got) => (head = got)).on('data', (chunk) => chunks.push(chunk))
        .on('error', (error) => resolve(failure(error)))
        .on('close', () => resolve(head ? reply(head[':status'], head, Buffer.concat(chunks)) : failure({})))
        .end(body);
    });
  }

  /**
   * Asks one validator once, and notes `{ claim, key, receipt }` or `{ claim, key, code }` for each submission.
   * A forgery has no `key`. Gives the claims that need not be sent again.
   * `waitMs` is how long we will queue, `flaw` what we have done to a bundle, and `insists` whether we will go on trying.
   */
  async ask(validator, submissions, { sole = false, waitMs, flaw, insists } = {}) {
    const [{ net }, sent, single] = [this.mesh, Date.now(), submissions.length === 1];
    const { status, headers, json } = await (single
      ? this.#post(validator, `/v1/submission?sole=${sole}`, JSON.stringify(submissions[0]), waitMs)
      : this.#post(validator, '/v1/submissions', JSON.stringify({ submissions, sole }), waitMs));
    const items = submissions.map(({ claim, key }, i) => {
      if (status !== 200 || !json) return { claim, key, code: json?.code ?? 'unreachable', retryMs: json?.retry_after_ms };
      const { code, retry_after_ms: retryMs } = json.outcomes?.[i]?.refused ?? {};
      if (code) return { claim, key, code, retryMs };
      return { claim, key, receipt: single ? json : attempt(() => receiptOf(json.outcomes[i], json.parcels, claim)) ?? {} };
    });
    this.mesh.note('ask', { client: this.name, validator, sent, waitMs, flaw, insists, items });
    await keepUp(this.mesh, validator, headers);
    return items.filter(({ claim, receipt, code }) => {
      const deadline = receipt && attempt(() => net.verifyReceipt(receipt, claim));
      this.lastDeadline = Math.max(this.lastDeadline, deadline ?? 0);
      if (deadline >= 0) this.due[deadline] = claim;
      if (deadline >= 0 && receipt.kind === 'acked') this.lastServed = Math.max(this.lastServed, sent);
      if (!['no_quorum', 'unreachable', 'silent'].includes(code)) this.claims.push(claim);
      return deadline >= 0 || code === 'too_late';
    }).map(({ claim }) => claim);
  }

  /** Goes from validator to validator until every submission has a valid receipt, or patience runs out. */
  async submit(first, submissions, waitMs) {
    const { net, committee } = this.mesh;
    const open = new Map(submissions.map((submission) => [claimId(submission.claim), submission]));
    const [asks, asked, giveUp] = [[], [], Date.now() + this.patienceMs];
    while (open.size && Date.now() < giveUp) {
      const epoch = net.epochAt(Date.now());
      asked.push(asked.length ? this.draw.one(without(committee(epoch), asked.slice(-net.eraOf(epoch).f))) : first);
      asks.push(this.ask(asked.at(-1), [...open.values()], { sole: true, waitMs, insists: true }).then((done) => done.forEach((claim) => open.delete(claimId(claim)))));
      await Promise.race([asks.at(-1), sleep(HEDGE_MS)]);
      const retries = asked.length - net.eraOf(epoch).f - 1;
      if (open.size && retries >= 0) await until(Math.min(giveUp, Date.now() + HEDGE_MS * 2 ** retries));
    }
    await Promise.all(asks);
  }
}

class Reader {
  #agent = new http.Agent({ keepAlive: true });
  #evidence = new Set();
  /** Each batch's binary form, by epoch. */
  binaries = [];
  /** The first epoch that each server's stream has not given us yet. */
  next = {};
  /** When the anchor log first showed us each epoch. */
  anchored = [];
  /** If we `collect`: the entries of every batch that anyone has shown, by its hash, fetched before they can be lost. */
  copies = new Map();

  constructor(mesh, { collect = false } = {}) {
    Object.assign(this, { mesh, collect });
  }

  get = async (server, path, more) => {
    const answer = await request(this.mesh.apiPort(server), path, { agent: this.#agent, timeoutMs: 10000, ...more });
    if (answer.status && !answer.headers['cache-control']?.includes('no-store')) this.mesh.note('cacheable', { source: server, route: path });
    return answer;
  };

  isUp = async (server) => (await this.get(server, '/livez')).status === 200;
  isReady = async (server) => (await this.get(server, '/readyz')).status === 200;
  isComplete = async (server) => server === 'anchor' || (await this.get(server, '/v1/status')).json?.history?.complete;

  /** Follows a server's stream for as long as it is in the mesh, and resumes it as the documents say. */
  async follow(source) {
    const { mesh } = this;
    for (this.next[source] = 0; mesh.servers.includes(source); await sleep(100)) {
      await new Promise((ended) => {
        const path = `/v1/stream?from=${this.next[source]}&results=${typeof source === 'string'}`;
        const call = http.get({ host: '127.0.0.1', port: mesh.apiPort(source), path, agent: false, timeout: 15000 });
        let unfinished = '';
        call.on('error', () => {}).on('close', ended).on('timeout', () => call.destroy()).on('response', (response) => {
          response.setEncoding('utf8').on('error', () => {}).on('data', (text) => {
            const lines = (unfinished + text).split('\n');
            unfinished = lines.pop();
            for (const report of response.statusCode === 200 ? lines.filter(Boolean).map((line) => JSON.parse(line)) : []) {
              mesh.note('report', { source, via: 'stream', asked: this.next[source], ...report });
              this.next[source] = report.epoch + 1;
              if (source === 'anchor') this.anchored[report.epoch] ??= Date.now();
              if (report.batch.header.handover) mesh.net.hear([report.batch]);
              if (this.collect && source !== 'anchor' && !mesh.liars.includes(source) && !this.copies.has(report.hash)) this.#copy(source, report.epoch);
            }
          });
        });
      });
    }
  }

  async #copy(source, epoch) {
    const { status, bytes } = await this.get(source, `/v1/batches/${epoch}/binary`);
    if (status === 200) this.#keep(bytes);
  }

  #keep(bytes) {
    const { batch, body, hollow } = skim(bytes);
    const hash = batchHash(batch.header);
    if (this.collect && (this.copies.get(hash)?.hollow ?? true)) this.copies.set(hash, { batch, hollow, bytes });
    return { hash, body, hollow };
  }

  /** Of the copies, the history that our verifier accepts. Where two compete, it is the one that we saw first. */
  history() {
    const { net } = this.mesh;
    const after = (previous) => [...this.copies].find(([, { batch }]) => batch.header.previous === previous && attempt(() => net.verifyHeader(batch)));
    const found = [];
    for (let link = after(net.hash); link; link = after(link[0])) found.push(link[1].bytes);
    return found;
  }

  /**
   * Asks a server, on new connections, about a batch that has been anchored for a while: for that batch (or another `epoch`),
   * for its latest, for the fate of a claim in it, and whether it is ready although it lacks that batch.
   */
  async probe(source, client, epoch = this.anchored.findLastIndex((time) => time < Date.now() - STALE_MS)) {
    if (epoch < 0) return;
    const [since, get] = [Date.now(), (path) => this.get(source, path, { agent: false, timeoutMs: ASK_MS })];
    const ask = async (what, asked) => {
      const [sent, { status, json }] = [Date.now(), await get(`/v1/batches/${asked}?results=false`)];
      if (status === 200) this.mesh.note('report', { source, via: 'probe', sent, asked: asked === 'latest' ? json.epoch : asked, ...json });
      if (status) this.mesh.note('probe', { source, since, sent, what, epoch, said: json?.code ?? json?.epoch });
    };
    await Promise.all([
      ask('batch', epoch),
      ask('latest', 'latest'),
      get('/readyz').then(({ status }) => status === 200 && ask('ready', epoch)),
      source !== 'anchor' && client.due[epoch] && this.askFate(source, client.due[epoch], { agent: false, timeoutMs: ASK_MS }),
    ]);
  }

  /** Asks a server for its latest batch every second, and notes each change, with whom it then accuses. */
  async pollLatest(source) {
    for (let last; this.mesh.servers.includes(source); await sleep(1000)) {
      const [sent, { status, json }] = [Date.now(), await this.get(source, '/v1/batches/latest?results=false')];
      if (status !== 200 || json.hash === last) continue;
      last = json.hash;
      this.mesh.note('report', { source, via: 'latest', sent, ...json });
      if (!Number.isInteger(source)) continue;
      const muted = (await this.get(source, '/v1/status')).json?.peers?.filter((peer) => peer.muted) ?? [];
      if (muted.length) this.mesh.note('muted', { source, peers: muted.map(({ name }) => this.mesh.all.map(this.mesh.name).indexOf(name)) });
      const answer = await this.get(source, '/v1/evidence');
      for (const evidence of answer.status === 200 ? answer.json : []) {
        if (!this.#evidence.has(JSON.stringify(evidence))) this.mesh.note('evidence', { source, evidence });
        this.#evidence.add(JSON.stringify(evidence));
      }
    }
  }

  /** Reads every epoch below `next` back from a server. `via` says in what state the server is. */
  async readBack(source, via, next = this.next[source]) {
    await poll(() => this.isUp(source), Date.now() + 10000, 20);
    for (const asked of range(next)) {
      const { status, json } = await this.get(source, `/v1/batches/${asked}?results=${source === 'anchor'}`);
      if (status === 200) this.mesh.note('report', { source, via, asked, ...json });
      else this.mesh.note('missing', { source, via, epoch: asked, code: json?.code });
    }
  }

  /** Reads every batch's entries from each of `sources`. One copy is kept, and a hash of each of the others. */
  readEntries(sources, next) {
    return Promise.all(sources.map(async (source) => {
      for (const epoch of range(next)) {
        const { status, bytes, json } = await this.get(source, `/v1/batches/${epoch}/binary`);
        if (status === 200) this.binaries[epoch] ??= bytes;
        if (status === 200) this.mesh.note('body', { source, epoch, ...this.#keep(bytes) });
        else this.mesh.note('missing', { source, via: 'end', epoch, code: json?.code });
      }
    }));
  }

  async askFate(source, claim, more) {
    const sent = Date.now();
    const { status, json } = await this.get(source, `/v1/submissions/${claimId(claim)}`, more);
    this.mesh.note('fate', { source, sent, ...(status === 200 ? json : { code: json?.code ?? 'unreadable' }), claim });
  }

  /** Waits at a server for the outcomes of claims of one epoch. Each is noted as a fate that has only its proofs. */
  async awaitOutcomes(source, claims) {
    const body = JSON.stringify({ claims, wait_for: claims[0].epoch });
    const { status, json } = await this.get(source, '/v1/outcomes', { body, timeoutMs: 35000 });
    for (const [i, claim] of status === 200 ? claims.entries() : []) {
      this.mesh.note('fate', { source, claim, proofs: json.proofs[i].map((proof, k) => ({ batch: json.batches[k], ...proof })) });
    }
  }

  /** Waits at a server for an epoch's statement about these claims' submitters, and about the two ends of the tree. */
  async awaitStatement(source, epoch, claims) {
    const [sent, submitters] = [Date.now(), [...new Set([...claims.map(({ submitter }) => submitter), epoch % 2 ? 0 : LAST_SUBMITTER])]];
    const { status, json } = await this.get(source, '/v1/statement', { body: JSON.stringify({ epoch, submitters }), timeoutMs: 35000 });
    this.mesh.note('statement', { source, sent, epoch, submitters, ...(status === 200 ? { proof: json } : { code: json?.code ?? 'unreadable' }) });
  }

  async askResult(source, epoch, project) {
    const { status, json } = await this.get(source, `/v1/batches/${epoch}/results/${project}`);
    if (status === 200) this.mesh.note('result', { source, epoch, project, ...json });
    else this.mesh.note('missing', { source, via: 'end', epoch, code: json?.code });
  }

  /** Notes a server's whole answer to a question about the registry or the committee. */
  async askAbout(source, topic, subject) {
    const { status, json } = await this.get(source, `/v1/${topic}${subject === undefined ? '' : `/${subject}`}`);
    this.mesh.note(topic, { source, subject, ...(status === 200 ? { answer: json } : { code: json?.code ?? 'unreadable' }) });
  }

  /** Puts one question to several servers, and notes a hash of each answer, less what may honestly differ. */
  compare(sources, path, body) {
    return Promise.all(sources.map(async (source) => {
      const { status, json } = await this.get(source, path, { body });
      const text = JSON.stringify(json, (name, value) => (['signatures', 'held', 'message', 'retry_after_ms'].includes(name) ? undefined : value));
      this.mesh.note('answer', { source, question: `${path} ${body ? sha256(body) : ''}`, answer: `${status} ${sha256(`${text}`)}` });
    }));
  }
}

module.exports = { HEDGE_MS, Reader, STALE_MS, Submitter, poll, request, sleep, until };

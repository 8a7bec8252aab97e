// The registrar and the operators, who change a running network with the commands that the documents give.
'use strict';
const fs = require('node:fs');
const { request, sleep } = require('./client');
const { need, publicHex } = require('./formats');
const { keyOf, range, without } = require('./mesh');

/** How many keys each amendment of the registry adds, and how many it replaces and revokes. */
const [ADDED, CHANGED] = [10, 5];
/** registry.md: a new key in an order has this before it. */
const PUBLIC = 'tidemark-public-';

class Operators {
  /** Our keys from `firstKey` on, and our projects from `firstProject` on, are set aside for two amendments. */
  static KEYS = 4 * CHANGED;
  static PROJECTS = 4;
  #signed = 0;
  #signAgain;

  constructor(mesh, { firstKey, firstProject }) {
    const { first, net: { genesis }, opts: { seed } } = mesh;
    const holder = (submitter) => ({ submitter, secret: keyOf(seed, `new ${submitter}`) });
    this.mesh = mesh;
    /** What each amendment of the registry is to do. `club` is a new restricted project, and `open` stays open. */
    this.rounds = range(2).map((round) => ({
      added: range(ADDED).map((i) => holder(genesis.submitters.length + ADDED * round + i)),
      replaced: range(CHANGED).map((i) => holder(first.submitter + firstKey + 2 * CHANGED * round + i)),
      revoked: range(CHANGED).map((i) => first.submitter + firstKey + 2 * CHANGED * round + CHANGED + i),
      club: genesis.projects + round,
      retired: first.project + firstProject + 2 * round,
      open: first.project + firstProject + 2 * round + 1,
    }));
  }

  /** Runs a command until it succeeds, and gives what it printed. Each failure is noted. */
  async insist(args, server, mend) {
    for (;; await sleep(1000)) {
      try {
        const { stdout, stderr } = await this.mesh.tidemark(args, server);
        return stdout + stderr;
      } catch (error) {
        this.mesh.note('command failed', { command: args.slice(0, 2).join(' '), server, text: error.stderr });
        this.mesh.say(`${args.slice(0, 2).join(' ')} ${server ?? ''} failed: ${error.stderr?.trim()}`);
        mend?.(error.stderr);
      }
    }
  }

  /** Hands in an amendment. We note what we meant by it, and then from which epoch the command says that it holds. */
  async #apply(kind, number, meant, args, signed, mend) {
    this.mesh.note('ordered', { kind, number, meant, signed });
    this.mesh.say(`handing in ${kind} amendment ${number}`);
    const text = await this.insist(args, undefined, mend);
    const named = text.match(/epoch (\d+)/); // A command that was repeated may find its work done, and name none.
    this.mesh.note('applied', { kind, number, text, from: named && Number(named[1]) });
    this.mesh.say(text.trim());
  }

  /** `sign` takes the file of orders, and gives the command that hands them in. */
  async amendRegistry(number, sign = (orders) => ['registry', 'apply', orders, '--key', this.mesh.file('registrar.key')]) {
    const { added, replaced, revoked, club, retired } = this.rounds[number - 1];
    const [name, file] = [`club-${number}`, this.mesh.file(`orders-${number}.txt`)];
    fs.writeFileSync(file, [
      `project ${name} restricted`,
      `retire ${retired}`,
      ...added.map(({ secret }) => `add ${PUBLIC}${publicHex(secret)} ${name}`),
      ...replaced.map(({ submitter, secret }) => `replace ${submitter} ${PUBLIC}${publicHex(secret)}`),
      ...revoked.map((submitter) => `revoke ${submitter}`),
    ].join('\n'));
    return this.#apply('registry', number, {
      projects: [{ project: retired, name: null, access: 'retired' }, { project: club, name, access: 'restricted' }],
      submitters: [
        ...replaced.map(({ submitter, secret }) => ({ submitter, key: publicHex(secret), projects: [] })),
        ...revoked.map((submitter) => ({ submitter, key: null, projects: [] })),
        ...added.map(({ submitter, secret }) => ({ submitter, key: publicHex(secret), projects: [club] })),
      ],
    }, await sign(file));
  }

  /**
   * Gives a submitter of ours that has no projects this key, or revokes it if the key is null. A revocation goes by the
   * number, which an old registry would seem to have obeyed already, until the command says which line to write instead.
   */
  setKey(number, submitter, key) {
    const file = this.mesh.file(`orders-${number}.txt`);
    fs.writeFileSync(file, key ? `replace ${submitter} ${PUBLIC}${key}` : `revoke ${submitter}`);
    const mend = (error) => /write `(revoke \S+)`/.exec(error)?.slice(1).forEach((line) => fs.writeFileSync(file, line));
    return this.#apply('registry', number, { projects: [], submitters: [{ submitter, key, projects: [] }] }, ['registry', 'apply', file, '--key', this.mesh.file('registrar.key')], undefined, mend);
  }

  async holdCeremony(number, members) {
    const dir = this.mesh.file(`ceremony-${number}`);
    for (const step of ['card', 'deal', 'accept', 'close']) {
      await Promise.all(members.map((i) => this.insist(['ceremony', step, '--dir', dir, ...(step === 'card' ? ['--name', this.mesh.name(i)] : [])], i)));
    }
    this.mesh.say(`ceremony ${number} is over`);
  }

  /**
   * Drafts a change of committee, and has every honest operator sign a copy. Gives the function that submits them.
   * If the members stay the same there has been no ceremony, and only a limit changes, and what `more` flags say.
   */
  async prepare(number, present, next, more = []) {
    const { mesh } = this;
    const [draft, same] = [mesh.file(`change-${number}.json`), `${present}` === `${next}`];
    const ceremony = same ? [] : ['--ceremony', mesh.file(`ceremony-${number}`)];
    const addresses = without(next, present)
      .flatMap((i) => ['--address', `${mesh.name(i)}=${mesh.peerAddress(i)},http://127.0.0.1:${mesh.apiPort(i)}`]);
    await this.insist(['amend', 'draft', draft, ...ceremony, ...addresses, ...more, ...(same ? ['--limit', `bar_epochs=${7200 + (number % 1000)}`] : [])], next[0]);
    const copies = await Promise.all([...new Set([...present, ...next])].map(async (i) => {
      const copy = mesh.file(`change-${number}-${i}.json`);
      fs.copyFileSync(draft, copy);
      if (!mesh.liars.includes(i)) await this.insist(['amend', 'sign', copy, ...(next.includes(i) ? ceremony : [])], i);
      else if (!same && next.includes(i)) await this.insist(['amend', 'share', ...ceremony], i);
      return copy;
    }));
    mesh.say(`committee amendment ${number} is signed`);
    // Servers need not keep an amendment of the committee, so we note what the operators signed.
    const files = copies.map((copy) => JSON.parse(fs.readFileSync(copy)));
    const signed = { amendment: files[0].amendment, signatures: files.flatMap(({ signatures }) => signatures) };
    return (...flags) => this.#apply('committee', number, next.map((i) => mesh.keys[i]).sort(), ['amend', 'submit', ...copies, ...flags], signed);
  }

  /** Runs a command once. Gives what it printed, or null if it refused. */
  async #try(args, server) {
    const { code, stdout, stderr } = await this.mesh.tidemark(args, server).catch((error) => error);
    this.mesh.say(`${args.slice(0, 2).join(' ')}${server === undefined ? '' : ` at ${server}`}: ${code ? 'REFUSED: ' : ''}${(stdout + stderr).trim().replace(/\s+/g, ' ').slice(0, 400)}`);
    if (code) this.mesh.note('refused', { command: args.slice(0, 2).join(' '), server, text: stderr });
    return code ? null : stdout + stderr;
  }

  /**
   * The operators of stopped validators sign a rescue, in this order. Gives the files of those that the command let sign.
   * With `giveUp`, they tell a program that has the flag to replace even the batches that their validators saw final.
   */
  async signRescue(signers, { number = 1, giveUp = false } = {}) {
    const { mesh } = this;
    const consent = giveUp && (await mesh.tidemark(['rescue', 'sign', '--help'])).stdout.includes('--give-up-before');
    const files = new Map();
    this.#signAgain = () => this.signRescue(signers, { number, giveUp });
    // operators.md: the first to sign may be refused until a quorum has answered the log's roll call, so those go round once more.
    for (const _ of range(2)) {
      for (const server of signers.filter((one) => !files.has(one))) {
        const file = mesh.file(`rescue-${this.#signed++}.json`);
        const flags = ['--accept-the-risk', '--number', number, ...(consent ? ['--give-up-before', mesh.net.epochAt(Date.now())] : [])];
        if (await this.#try(['rescue', 'sign', file, ...flags], server) !== null) files.set(server, file);
      }
    }
    return [...files.values()];
  }

  /** Submits a rescue, follows it, and saves the log's handovers in `this.handovers`, as the guide says. */
  async submitRescue(signers, files) {
    const { mesh } = this;
    const rest = mesh.all.some((i) => mesh.servers.includes(i) && !signers.includes(i)) ? ['--without-the-rest'] : [];
    const submit = async (given) => given.length === signers.length && await this.#try(['rescue', 'submit', ...given, ...rest]) !== null;
    // operators.md: `submit` may ask operators to sign again, because the log has moved on or nobody has copied a signer's submissions.
    const asksAgain = () => /sign\w* again/.test(mesh.events.findLast(({ type }) => type === 'refused')?.text);
    need(await submit(files) || (asksAgain() && await submit(await this.#signAgain())), 'the rescue was refused');
    const { json } = await request(mesh.apiPort('anchor'), '/v1/handovers');
    mesh.note('rescue', { action: 'rescue', servers: signers, signed: json.at(-1) });
    mesh.net.hear(json, { fromLog: true });
    fs.writeFileSync((this.handovers = mesh.file('handovers.json')), JSON.stringify(json));
  }

  /** Offers every member two amendments that nobody may apply. `registry` is the registry's present edition. */
  forge(registry) {
    const { mesh, mesh: { net } } = this;
    const era = net.eras.at(-1);
    const { validators, contacts = [], coin, limits, registrar, version = 1 } = era.council;
    const members = mesh.committee(era.from);
    const signed = ({ number, hash }, change, signers) => {
      const amendment = { number: number + 1, previous: hash, expires: net.epochAt(Date.now()) + 20, change };
      return { amendment, signatures: signers.map((i) => net.approve(amendment, mesh.secret(i))) };
    };
    const coup = { committee: { validators, contacts, coin, limits, registrar: registrar && mesh.keys[0], version } };
    const forgeries = {
      'one signature short': signed(era, coup, members.slice(0, era.quorum - 1)),
      'one short, with outsiders': signed(era, coup, [...members.slice(0, era.quorum - 1), ...without(mesh.all, members)]),
      'not by the registrar': signed(registry, { registry: { projects: [], submitters: [{ submitter: 0, key: null, projects: [] }] } }, members.slice(0, 1)),
    };
    return Promise.all(members.flatMap((source) => Object.entries(forgeries).map(async ([what, forgery]) => {
      const { status, json } = await request(mesh.apiPort(source), '/v1/amendments', { body: JSON.stringify(forgery) });
      mesh.note('forged amendment', { source, what, status, code: json?.code });
    })));
  }
}

module.exports = { Operators };

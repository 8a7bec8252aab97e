// A scene in which a relay posts to the contract, on a local chain whose program ANVIL names, as docs/contract.md says.
'use strict';
const fs = require('node:fs');
const { poll, request } = require('./client');
const { need } = require('./formats');
const { range } = require('./mesh');

/** The first of the funded accounts that `anvil` always has. */
const PAYER = 'ac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80';
const word = (n) => n.toString(16).padStart(64, '0');

class Chain {
  constructor(mesh) {
    Object.assign(this, { mesh, port: mesh.opts.port + 50 });
  }

  rpc = async (method, ...params) => (await request(this.port, '/', { body: JSON.stringify({ jsonrpc: '2.0', id: 1, method, params }) })).json?.result;
  #relay = (...flags) => this.mesh.tidemark(['relay', '--rpc', `http://127.0.0.1:${this.port}`, '--key', this.mesh.file('relay.key'), ...flags]);

  async start() {
    this.mesh.tidemark(['--host', '127.0.0.1', '--port', this.port, '--block-time', 1, '--quiet'], undefined, process.env.ANVIL);
    need(await poll(() => this.rpc('eth_blockNumber'), Date.now() + 20000), 'anvil did not start');
    fs.writeFileSync(this.mesh.file('relay.key'), PAYER, { mode: 0o600 });
    [this.address] = (await this.#relay('--deploy')).stdout.match(/0x[0-9a-f]{40}/i);
  }

  /** Starts a relay, and gives the function that kills it. */
  relay() {
    const running = this.#relay('--contract', this.address);
    const ended = running.catch((error) => error).then(({ code, signal, stderr }) => {
      fs.appendFileSync(this.mesh.file('../relay.log'), stderr);
      if (signal !== 'SIGKILL') this.mesh.note('died', { server: 'the relay', status: code, signal });
    });
    return () => running.child.kill('SIGKILL') && ended;
  }

  /** Gives the words that a call returns, or undefined if it reverts. */
  async #call(signature, data) {
    const selector = (await this.rpc('web3_sha3', `0x${Buffer.from(signature).toString('hex')}`)).slice(0, 10);
    return (await this.rpc('eth_call', { to: this.address, data: selector + data }, 'latest'))?.slice(2).match(/.{64}/g);
  }

  isPosted = async (epoch) => (await this.#call('isPosted(uint64)', word(epoch)))[0] === word(1);

  async result(epoch, project, leastBackers, proof) {
    const words = await this.#call('result(uint64,uint32,uint32,bytes)', [epoch, project, leastBackers, 128, proof.length / 2].map(word).join('') + proof.padEnd(64 * Math.ceil(proof.length / 64), '0'));
    return words && { project, hash: words[1] === word(0) ? null : words[1], backers: parseInt(words[2], 16), submitters: parseInt(words[3], 16) };
  }
}

/** Reads results and absences from the contract, and offers it proofs that have one bit wrong. */
async function read(s, chain, epoch) {
  const { packProof } = await import('../../contracts/calls.js');
  const { json: { hash } } = await s.reader.get('anchor', `/v1/batches/${epoch}`);
  for (const project of s.draw.some(12, range(s.net.genesis.projects))) {
    const { json: reply } = await s.reader.get('anchor', `/v1/batches/${epoch}/results/${project}`);
    const proof = packProof(hash, reply.batch.header.results, reply.proof).slice(2);
    s.mesh.note('told', { kind: 'wrong_on_chain', epoch, result: await chain.result(epoch, project, 1, proof) ?? { project } });
    s.observe('wrong_on_chain', 'the hash, with too few backers', (await chain.result(epoch, project, reply.result.backers + 1, proof))?.hash, null);
    const forged = Buffer.from(proof, 'hex');
    forged[s.draw.below(forged.length)] ^= 1 << s.draw.below(8);
    s.observe('wrong_on_chain', 'the answer to an altered proof', await chain.result(epoch, project, 1, forged.toString('hex')) ?? 'reverted', 'reverted');
  }
}

async function play(s) {
  const { mesh, reader } = s;
  const chain = new Chain(mesh);
  await s.wait(1);
  await chain.start();
  let [kill, crashing] = [chain.relay(), true];
  const crashes = (async () => {
    while (crashing) {
      await s.wait(0.5 + 2 * s.draw());
      await kill();
      kill = chain.relay();
    }
  })();
  await s.wait(1);
  const fork = await chain.rpc('evm_snapshot');
  await s.handOver([0, 1, 2, 4]);
  await s.wait(3);
  crashing = false;
  await crashes;
  await s.wait(1);
  need(await chain.rpc('evm_revert', fork), 'anvil would not go back');
  mesh.say('the chain loses every block since before the handover');
  await s.act('pause', [1, 2]);
  await s.wait(5);
  await s.act('resume', [1, 2]);
  await s.resumed();
  await s.wait(2);

  const epochs = range(reader.anchored.length);
  const agreed = await Promise.all(epochs.map(async (epoch) => (await reader.get('anchor', `/v1/batches/${epoch}`)).json.batch.header.digests.length > 0));
  const posted = () => Promise.all(epochs.map(chain.isPosted));
  await s.within(10, async () => `${await posted()}` === `${agreed}`);
  s.observe('not_posted', 'which epochs are posted', await posted(), agreed);
  await kill();
  for (const epoch of epochs.filter((one) => agreed[one])) await read(s, chain, epoch);
}

module.exports = (scene) => {
  const about = 'a relay is killed again and again while 1 of 4 lies, through a handover, a deep reorganisation and an outage';
  scene('chain', about, { newcomers: 1, observer: true, liars: [0], plans: ['mix'], waves: true, doctor: true }, play);
};

// A scene in which clients start from a summary of the genesis, in a network that gives them time to compute.
'use strict';
const fs = require('node:fs');
const { until } = require('./client');
const { Fleet, KEYS } = require('./fleet');
const { attempt, summaryHash } = require('./formats');
const { serve } = require('./impostor');
const { range } = require('./mesh');

const [EPOCH_MS, COMPUTE_MS] = [6000, 8000];

/** Each of these would move a vote to another epoch, or let strangers sign its receipt. */
const EDITS = {
  'another start': (summary) => (summary.start_ms += EPOCH_MS),
  'longer epochs': (summary) => (summary.epoch_ms += 1000),
  'less time to compute': (summary) => (summary.limits.compute_ms -= EPOCH_MS),
  'validators in another order': (summary) => summary.validators.reverse(),
};

async function play(s) {
  const { mesh, net, net: { genesis } } = s;
  const hash = summaryHash({ ...genesis, genesis: net.hash, submitters: genesis.submitters.length });
  await until(net.time(0.2));
  await mesh.tidemark(['genesis', mesh.genesisFile, '--summary', mesh.file('summary.json')]);
  const summary = JSON.parse(fs.readFileSync(mesh.file('summary.json')));
  s.observe('wrong_summary', 'the hash of the summary that `genesis` wrote', summaryHash(summary), hash);
  for (const server of mesh.servers) {
    const { json } = await s.reader.get(server, '/v1/summary');
    s.observe('wrong_summary', "the hash of a server's summary", attempt(() => summaryHash(json)), hash);
  }

  const directory = JSON.parse(fs.readFileSync(mesh.file('mesh.json')));
  const directoryOf = (name) => {
    fs.writeFileSync(mesh.file(`mesh-${name}`), JSON.stringify({ ...directory, genesis: name }));
    return mesh.file(`mesh-${name}`);
  };
  const fleet = new Fleet(mesh, ['--mesh', `http://127.0.0.1:${mesh.apiPort(1)}`, '--network', hash]);
  /** The epoch for which `submit` signs a vote on a block, or null if it refuses. */
  async function epochSigned(blockTime, flags) {
    const args = ['submit', '--sign-only', '--allow-second-hash', '--key', mesh.file('keys', `${fleet.submitters[0]}.key`), '--project', mesh.first.project, '--hash', hash];
    const { stdout } = await mesh.tidemark([...args, '--block-time', blockTime / 1000, ...flags]).catch((error) => error);
    return stdout ? JSON.parse(stdout).claim.epoch : null;
  }
  const second = (time) => 1000 * Math.floor(time / 1000);

  fleet.start();
  for (let epoch = 3; epoch <= 8; epoch++) {
    // The last block of an epoch and the first of the next. Each vote is handed over at once, or in the last moment that the guide allows.
    const blockTime = second(net.time(epoch + (epoch % 2)) - COMPUTE_MS - 1) + (epoch % 2 ? 0 : 1000);
    const handedOver = blockTime + (epoch < 6 ? 0 : COMPUTE_MS - 2000);
    until(handedOver).then(() => fleet.vote(fleet.claims(epoch, 'first'), blockTime).forEach((vote) => (vote.owed = true)));
  }

  await until(net.time(2));
  for (const flags of [[], ['--mesh', directoryOf('summary.json'), '--network', hash]]) {
    for (const blockTime of range(EPOCH_MS / 1000 + 1).map((i) => second(Date.now()) - 1000 * i)) {
      s.observe('wrong_epoch', "the epoch of a block's vote", await epochSigned(blockTime, flags), net.epochAt(blockTime + COMPUTE_MS));
    }
  }
  // The genesis's hash proves no summary, not even a true one.
  for (const [what, edit] of [['no change'], ...Object.entries(EDITS)]) {
    const edited = structuredClone(summary);
    edit?.(edited);
    fs.writeFileSync(mesh.file('edited.json'), JSON.stringify(edited));
    const liar = await serve(0, ({ url }, response) => response.writeHead(200, { 'content-type': 'application/json' }).end(JSON.stringify(url.includes('directory') ? directory : edited)));
    for (const [where, source] of [['a file', directoryOf('edited.json')], ['a server', `http://127.0.0.1:${liar.port}`]]) {
      for (const network of [hash, net.hash]) {
        const signed = await epochSigned(second(Date.now()), ['--mesh', source, '--network', network]);
        s.observe('wrong_summary', `whether it signs, given ${where} with ${what}`, signed !== null, !edit && network === hash);
      }
    }
    liar.stop();
    const signed = await epochSigned(second(Date.now()), ['--mesh', directoryOf('edited.json')]);
    s.observe('wrong_summary', `whether it signs, given no hash and a file with ${what}`, signed !== null, !edit);
  }
  await s.expect('the last votes', 10, () => s.reader.anchored.length > 9);
  await fleet.kill();
}

module.exports = (scene) => {
  const setting = { observer: true, moreKeys: KEYS, epochMs: EPOCH_MS, limits: { compute_ms: COMPUTE_MS }, flags: { 1: ['--directory', 'mesh.json'] }, doctor: true };
  scene('summary', "with 8 s to compute, a fleet starts from a URL and the summary's hash, and commands are offered edited summaries", setting, play);
};

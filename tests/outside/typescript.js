// A scene in which the TypeScript client, whose bundle TYPESCRIPT names, submits and reads as its README says.
'use strict';
const fs = require('node:fs');
const { pathToFileURL } = require('node:url');
const { until } = require('./client');
const { publicHex, sha256 } = require('./formats');
const { without } = require('./mesh');

async function play(s) {
  const { mesh, net, draw } = s;
  const { Client } = await import(pathToFileURL(process.env.TYPESCRIPT));
  const { validators, anchor } = JSON.parse(fs.readFileSync(mesh.file('mesh.json')));
  const client = new Client({ genesis: fs.readFileSync(mesh.genesisFile), validators, anchor });
  const ending = new AbortController();
  const { signal } = ending;
  const tell = (fields) => mesh.note('told', { kind: 'library_fooled', ...fields });
  const tellResult = (project, { epoch, hash, backers, submitters }) => tell({ epoch, result: { project, hash, backers, submitters } });
  // Only "try again" is a true answer to these calls.
  function failed(error) {
    if (signal.aborted) return;
    mesh.say(`${error} ${JSON.stringify(error.reasons)}`);
    s.observe('library_fooled', 'the code of an error', error.code, 'unavailable');
  }

  let [voters, followed] = [0, 0];
  async function vote() {
    const [secret, sent] = [mesh.secrets.at(-1 - voters), Date.now()];
    const claim = { project: net.genesis.projects - 1 - draw.below(2), epoch: net.epochAt(sent), submitter: net.genesis.submitters.length - ++voters, hash: sha256(draw.one(['A', 'A', 'B'])) };
    const key = `tidemark-secret-${Buffer.from(secret.export({ format: 'jwk' }).d, 'base64url').toString('hex')}`;
    // The audit judges a `too_late` by the clock, like any validator's.
    const { receipt, code = 'unreachable' } = await client.submitter(Buffer.from(key)).submit({ project: claim.project, hash: Buffer.from(claim.hash, 'hex'), time: new Date(sent) })
      .catch((error) => (error.refusal === 'too_late' ? { code: error.refusal } : failed(error))) ?? {};
    mesh.note('ask', { client: 'typescript', sent, items: [{ claim, key: publicHex(secret), ...(receipt ? { receipt } : { code }) }] });
    if (receipt) client.fate(claim, { signal }).then(({ fate }) => tell({ claim, fate }), failed);
  }
  async function follow(project) {
    for await (const result of client.followProject(project, { from: 0, signal })) {
      s.observe('library_fooled', 'the next epoch that it follows', result.epoch, followed++);
      tellResult(project, result);
    }
  }

  await until(net.time(0.2));
  const votes = [];
  follow(mesh.first.project + 1).catch(failed);
  const timer = setInterval(() => {
    const project = mesh.first.project + draw.below(19);
    votes.push(vote());
    if (s.reader.anchored.length) client.result(project, undefined, { signal }).then((result) => tellResult(project, result), failed);
  }, 1000);
  try {
    await s.wait(2);
    const victims = draw.some(2, without(s.founders, mesh.liars));
    await s.act('pause', victims);
    await s.wait(2.5);
    await s.act('resume', victims);
    await s.resumed();
    await s.handOver([0, 1, 2, 4]);
    await mesh.retire([3]);
    await s.wait(3);
  } finally { clearInterval(timer); }
  await Promise.all(votes);
  const last = s.epoch();
  await s.within(4, () => followed > last);
  s.observe('library_fooled', 'whether it followed to the end', followed > last, true);
  ending.abort();
}

module.exports = (scene) => {
  const setting = { newcomers: 1, liars: [0], plans: ['mix'], waves: true, moreKeys: 420, doctor: true };
  scene('typescript', 'the TypeScript client votes, reads and follows while 1 of 4 lies, through an outage and a handover', setting, play);
};

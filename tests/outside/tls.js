// A scene in which all votes come over TLS, while the certificate is renewed, rightly and wrongly. It needs `openssl`.
'use strict';
const { X509Certificate } = require('node:crypto');
const fs = require('node:fs');
const http2 = require('node:http2');
const https = require('node:https');
const { poll, until } = require('./client');

const port = ({ opts }, validator) => opts.port + 40 + validator;

async function certify(mesh, name) {
  const [certificate, key] = [mesh.file(`${name}.pem`), mesh.file(`${name}.key`)];
  await mesh.tidemark(['req', '-x509', '-newkey', 'ec', '-pkeyopt', 'ec_paramgen_curve:P-256', '-nodes', '-subj', `/CN=${name}`,
    '-addext', 'subjectAltName=IP:127.0.0.1', '-out', certificate, '-keyout', key], undefined, 'openssl');
  return { certificate: fs.readFileSync(certificate), key: fs.readFileSync(key) };
}

async function play(s) {
  const { mesh, founders } = s;
  const [first, second] = await Promise.all(['first', 'second'].map((name) => certify(mesh, name)));
  const [ca, files] = [[first.certificate, second.certificate], { certificate: mesh.file('tls.pem'), key: mesh.file('tls.key') }];
  const install = (pair) => Object.keys(files).forEach((name) => fs.writeFileSync(files[name], pair[name]));
  /** One HTTP/1.1 request on a new connection. Gives the status, and the name in the certificate. */
  const get = (validator, path) => new Promise((resolve) => {
    https.get({ host: '127.0.0.1', port: port(mesh, validator), path, ca, agent: false }, (response) => {
      resolve([response.statusCode, new X509Certificate(response.socket.getPeerCertificate().raw).subject]);
      response.resume();
    }).on('error', (error) => resolve([error.code]));
  });

  install(first);
  for (const i of founders) mesh.flags[i] = ['--tls-certificate', files.certificate, '--tls-key', files.key, '--tls-listen', `127.0.0.1:${port(mesh, i)}`];
  let dropped = 0;
  s.client.connect = (validator) => http2.connect(`https://127.0.0.1:${port(mesh, validator)}`, { ca }).on('close', () => dropped++);
  await until(s.net.time(0.5));
  await s.act('kill', founders);
  await s.start(founders);
  await s.resumed();
  await s.wait(1);

  dropped = 0;
  for (const [what, pair, name] of [['a mismatched key', { ...second, key: first.key }, 'first'], ['a renewal', second, 'second'], ['half a file', { ...first, certificate: first.certificate.subarray(0, 200) }, 'second']]) {
    install(pair);
    await s.nearCutoff();
    await s.act('reload', founders);
    await s.wait(0.5);
    await poll(async () => (await Promise.all(founders.map((i) => get(i, '/livez')))).every(([, subject]) => subject === `CN=${name}`), Date.now() + 5000);
    for (const i of founders) s.observe('tls_failed', `a new connection after ${what}`, await get(i, '/livez'), [200, `CN=${name}`]);
  }
  s.observe('tls_failed', 'connections dropped by reloads', dropped, 0);
  s.observe('tls_failed', 'the status of /metrics, with TLS and without', [(await get(0, '/metrics'))[0], (await s.reader.get(0, '/metrics')).status], [404, 200]);
  install(second);
}

module.exports = (scene) => scene('tls', 'votes come over TLS, and at three cutoffs the certificate is reloaded: mismatched, renewed and broken', { waves: true, doctor: true }, play);

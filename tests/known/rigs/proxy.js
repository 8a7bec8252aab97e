// node proxy.js PORT TO STATUS: ends TLS at PORT, and answers STATUS while nothing listens at TO.

const { readFileSync } = require("node:fs");
const { request } = require("node:http");
const { createSecureServer } = require("node:http2");

const [port, to, whenDown] = process.argv.slice(2).map(Number);
const HOP_BY_HOP = ["connection", "keep-alive", "transfer-encoding"];
const passed = (headers) =>
  Object.fromEntries(Object.entries(headers).filter(([it]) => !it.startsWith(":") && !HOP_BY_HOP.includes(it)));
const [cert, key] = ["chain.pem", "tls/new.key"].map((it) => readFileSync(it));

createSecureServer({ cert, key, allowHTTP1: true }, (asked, answer) => {
  const { method, url: path, headers } = asked;
  const call = request({ host: "127.0.0.1", port: to, method, path, headers: passed(headers) });
  call.on("response", (it) => it.pipe(answer.writeHead(it.statusCode, passed(it.headers))));
  call.on("error", () => (answer.headersSent ? answer : answer.writeHead(whenDown)).end());
  asked.pipe(call);
}).listen(port, "127.0.0.1");

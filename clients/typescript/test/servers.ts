// Servers on loopback that tell a history, or do whatever a test wants.

import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import { text } from "node:stream/consumers";
import { onTestFinished } from "vitest";
import type { Submission } from "../src/index.js";
import { type History, onePage } from "./forge.js";

export type Request = { path: string; body?: Submission };
export type Handler = (request: Request, response: ServerResponse) => unknown;
export type Server = { url: string; handle: Handler; asked: Request[]; open: number };

/** Runs until the test ends. */
export async function serve(handle: Handler): Promise<Server> {
  const state: Server = { url: "", handle, asked: [], open: 0 };
  const server = createServer(async (incoming, response) => {
    state.open++;
    response.on("close", () => state.open--);
    const body = await text(incoming).catch(() => undefined);
    if (body === undefined) return;
    const request = { path: incoming.url.replace("/v1/", ""), body: body ? JSON.parse(body) : undefined };
    state.asked.push(request);
    state.handle(request, response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => server.close().closeAllConnections());
  return Object.assign(state, { url: `http://127.0.0.1:${server.address().port}` });
}

export const serveAll = (...handlers: Handler[]): Promise<Server[]> => Promise.all(handlers.map(serve));
export const urls = (servers: Server[]): string[] => servers.map((it) => it.url);

export const refusing =
  (code: string, more = {}): Handler =>
  (_, response) =>
    response.writeHead(403).end(JSON.stringify({ code, message: "No.", ...more }));

export const down: Handler = (_, response) => response.destroy();

/** Answers as a real server with this history would, but for what `alter` does to the text of each reply or line. */
export function telling(history: History, alter = (json: string) => json): Handler {
  const spell = (value: unknown) => alter(JSON.stringify(value).replace(/"expires":"(\d+)"/g, '"expires":$1'));
  const resultOf = (it) => it && { batch: it.batch, proof: it.results.length ? onePage(it.results) : [] };
  return (request, response) => {
    const { pathname, searchParams: query } = new URL(request.path, "http://127.0.0.1");
    const [[, route, epoch, part], { batches, network }] = [pathname.split("/"), history];
    const send = (value: unknown) => (value ? response.end(spell(value)) : refusing("not_final")(request, response));
    response.setHeader("tidemark-era", response.getHeader("tidemark-era") ?? network.eras.newest.number);
    switch (route) {
      case "genesis":
        return send(network.genesis);
      case "handovers":
        return send(network.eras.all.filter((it) => it.number > Number(query.get("after"))).map((it) => it.handover));
      case "amendments":
        return send(history.amendments);
      case "submission":
        return send(history.receipt(request.body));
      case "submissions": {
        const proof = (it) => ({ batch: it.batch, entries: onePage(it.entries), results: onePage(it.results) });
        return send({ proofs: batches.slice(+epoch, +epoch + 2).map(proof) });
      }
      case "batches": {
        if (part === "settlement") {
          const answer = (waitMs: number): unknown => {
            const settlement = history.settlement(+epoch);
            if (!settlement && waitMs > 0 && !response.destroyed) return setTimeout(answer, 10, waitMs - 10);
            return settlement ? send(settlement) : refusing("not_attested")(request, response);
          };
          return answer(Number(query.get("wait_ms")));
        }
        const batch = batches.at(epoch === "latest" ? -1 : +epoch);
        return send(part ? resultOf(batch) : batch);
      }
      case "stream": {
        let next = Number(query.get("from"));
        const timer = setInterval(() => {
          for (; batches[next]; next++)
            response.write(`\n${spell(query.has("project") ? resultOf(batches[next]) : batches[next])}\n`);
        }, 5);
        response.on("close", () => clearInterval(timer)).flushHeaders();
      }
    }
  };
}

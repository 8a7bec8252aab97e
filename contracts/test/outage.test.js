// A relay that starts while the mesh has no quorum.

import { test } from "node:test";
import { chainAt } from "./chain.js";
import { eventually, startDevnet, untilPosted } from "./devnet.js";

const devnet = await startDevnet(0);

test("a relay that starts during an outage posts the batches that were attested before it", async () => {
  const { validators } = devnet.json("mesh.json");
  for (const pid of devnet.children("relay")) process.kill(pid, "SIGKILL");
  const epochs = await devnet.agreedThrough(devnet.now() + 3);
  for (const url of validators) {
    for (const epoch of epochs)
      await eventually("an attestation", () => devnet.get(`batches/${epoch}/attestation`, url));
  }
  for (const pid of devnet.children("validator").slice(2)) process.kill(pid, "SIGKILL");
  await eventually("the log to be overdue", async () => !(await devnet.get("batches/latest")));
  devnet.start(`relay --rpc ${devnet.rpc} --contract ${devnet.contract}`);
  await untilPosted((await chainAt(devnet.rpc)).contractAt("Tidemark", devnet.contract), epochs);
});

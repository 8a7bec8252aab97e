// Gives each test its own record of signed votes, since many sign for the same network.

import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { beforeEach } from "vitest";

beforeEach(() => {
  const folder = mkdtempSync(`${tmpdir()}/tidemark-`);
  process.env.XDG_DATA_HOME = folder;
  return () => rmSync(folder, { recursive: true });
});

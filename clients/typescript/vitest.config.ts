import { defineConfig } from "vitest/config";

// No test measures time, so the limits only have to end one that hangs.
export default defineConfig({
  test: {
    setupFiles: "test/setup.ts",
    maxWorkers: 2,
    testTimeout: 120_000,
    hookTimeout: 120_000,
    expect: { poll: { timeout: 60_000 } },
  },
});

export { Client } from "./client.js";
export type { Era, Eras, Teller } from "./eras.js";
export { type ErrorCode, type Reason, TidemarkError } from "./errors.js";
export type { FollowOptions } from "./follow.js";
export { parseHash } from "./input.js";
export type { MeshOptions, ReadOptions } from "./mesh.js";
export { Network } from "./network.js";
export type { Submitter, Vote } from "./submitter.js";
export type * from "./types.js";

// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Outcome, Result} from "../src/Results.sol";
import {Tidemark} from "../src/Tidemark.sol";

/// @title An example of a contract that reads results
/// @notice It keeps the newest hash of one project that anyone has proved to have enough backers.
contract LatestSnapshot {
    Tidemark private immutable TIDEMARK;
    uint32 private immutable PROJECT;
    uint32 private immutable LEAST_BACKERS;

    /// @notice The hash, or zero if none has been proved.
    bytes32 public hash;
    /// @notice Its epoch. Nobody is obliged to prove a later one, so check that this is recent enough.
    uint64 public epoch;

    error NotNewer();
    error NotAgreed(Outcome outcome);

    constructor(Tidemark tidemark, uint32 project, uint32 leastBackers) {
        TIDEMARK = tidemark;
        PROJECT = project;
        LEAST_BACKERS = leastBackers;
    }

    /// @notice Moves on to a later epoch's hash.
    /// @param later An epoch whose batch has been posted.
    /// @param proof The proof of the project's result in it.
    function update(uint64 later, bytes calldata proof) external {
        require(hash == 0 || later > epoch, NotNewer());
        Result memory result = TIDEMARK.result(later, PROJECT, LEAST_BACKERS, proof);
        require(result.outcome == Outcome.Agreed, NotAgreed(result.outcome));
        (hash, epoch) = (result.hash, later);
    }
}

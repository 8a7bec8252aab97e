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

    /// @notice The hash, if one has been proved. Submitters can agree on zero too.
    bytes32 public hash;
    /// @notice Its epoch. Nobody is obliged to prove a later one, so check that this is recent enough.
    uint64 public epoch;
    /// @notice Whether any hash has been proved.
    bool public isProved;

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
        require(!isProved || later > epoch, NotNewer());
        Result memory result = TIDEMARK.result(later, PROJECT, LEAST_BACKERS, proof);
        require(result.outcome == Outcome.Agreed, NotAgreed(result.outcome));
        (hash, epoch, isProved) = (result.hash, later, true);
    }
}

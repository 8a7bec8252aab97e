// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Borsh} from "./Borsh.sol";

/// @notice How a project's vote ended. `Absent` means that nobody voted on time.
enum Outcome {
    Absent,
    NoConsensus,
    TooFewBackers,
    Agreed
}

/// @notice One project's result in one epoch. `backers` counts those who sent the leading hash.
struct Result {
    Outcome outcome;
    bytes32 hash;
    uint32 backers;
    uint32 submitters;
}

/// @title Merkle proofs of a batch's results
/// @notice The results are sorted by project, and each leaf is a page of 16. So one page, or two neighbours,
/// can show that a project is absent as well as present. `docs/formats.md` gives a proof's bytes.
library Results {
    /// @dev What a proof claims. None of it counts until `batch`, `count` and `root` are found to be a posted batch's.
    struct Reading {
        bytes32 batch;
        uint32 count;
        bytes32 root;
        Result result;
        // Whether the project cannot be on an earlier page, and whether it cannot be on a later one.
        bool reachesDown;
        bool reachesUp;
    }

    uint256 private constant PAGE = 16;
    uint256 private constant HEAD_BYTES = 41;
    /// @dev A result is a project, a flag, a hash if the flag is set, and two counts.
    uint256 private constant BARE_RESULT_BYTES = 13;

    /// @notice The proof is malformed, or is not of the batch that was posted for this epoch.
    error BadProof();
    /// @notice The pages are genuine, but the project could be on another.
    error WrongPages();

    function read(bytes calldata proof, uint32 project) internal pure returns (Reading memory reading) {
        require(proof.length >= HEAD_BYTES, BadProof());
        reading.batch = bytes32(proof);
        reading.count = Borsh.readU32(bytes4(proof[32:]));
        uint256 first = Borsh.readU32(bytes4(proof[36:]));
        uint256 shown = uint8(proof[40]);
        uint256 pages = (reading.count + PAGE - 1) / PAGE;
        proof = proof[HEAD_BYTES:];

        require(shown <= 2 && first + shown <= pages, BadProof());
        reading.reachesDown = first == 0;
        reading.reachesUp = first + shown == pages;
        if (shown == 0) {
            require(pages == 0 && proof.length == 0, BadProof());
            return reading;
        }
        bytes32[2] memory nodes;
        for (uint256 i = 0; i < shown; ++i) {
            uint256 length = _readPage(proof, project, reading);
            nodes[i] = sha256(bytes.concat(hex"00", proof[:length]));
            proof = proof[length:];
        }
        reading.root = _climb(nodes, first, shown == 2, pages, proof);
    }

    /// @dev Looks for the project on the page with which `data` begins, and returns where that page ends.
    function _readPage(bytes calldata data, uint32 project, Reading memory reading) private pure returns (uint256 end) {
        // A page has at most 16 items, so nothing here can overflow.
        unchecked {
            uint256 items = Borsh.readU32(bytes4(_word(data, 0)));
            require(items <= PAGE, BadProof());
            end = 4;
            for (; items != 0; --items) {
                bytes32 head = _word(data, end);
                uint32 listed = Borsh.readU32(bytes4(head));
                bool hasHash = head[4] != 0;
                end += hasHash ? BARE_RESULT_BYTES + 32 : BARE_RESULT_BYTES;
                if (listed <= project) reading.reachesDown = true;
                if (listed >= project) reading.reachesUp = true;
                if (listed == project) reading.result = _resultBefore(data, end, hasHash);
            }
            require(end <= data.length, BadProof());
        }
    }

    function _resultBefore(bytes calldata data, uint256 end, bool hasHash) private pure returns (Result memory found) {
        found.outcome = Outcome.NoConsensus;
        if (hasHash) (found.outcome, found.hash) = (Outcome.Agreed, _word(data, end - 40));
        found.backers = Borsh.readU32(bytes4(_word(data, end - 8)));
        found.submitters = Borsh.readU32(bytes4(_word(data, end - 4)));
    }

    /// @dev The root above the node at `index` in a level of `width` nodes, and above the next too if `isPair`.
    function _climb(bytes32[2] memory nodes, uint256 index, bool isPair, uint256 width, bytes calldata siblings)
        private
        pure
        returns (bytes32)
    {
        unchecked {
            uint256 used = 0;
            for (; width > 1; (index, width) = (index / 2, (width + 1) / 2)) {
                if (index % 2 == 1) {
                    nodes[0] = _node(_word(siblings, 32 * used++), nodes[0]);
                    if (isPair && index + 2 < width) nodes[1] = _node(nodes[1], _word(siblings, 32 * used++));
                } else if (isPair) {
                    (nodes[0], isPair) = (_node(nodes[0], nodes[1]), false);
                } else if (index + 1 < width) {
                    nodes[0] = _node(nodes[0], _word(siblings, 32 * used++));
                }
            }
            require(32 * used == siblings.length, BadProof());
            return nodes[0];
        }
    }

    function _node(bytes32 left, bytes32 right) private pure returns (bytes32) {
        return sha256(bytes.concat(hex"01", left, right));
    }

    /// @dev The 32 bytes at an offset. They may run past the end, so the caller must check how far it has read.
    function _word(bytes calldata data, uint256 offset) private pure returns (bytes32 word) {
        // solhint-disable-next-line no-inline-assembly
        assembly ("memory-safe") {
            word := calldataload(add(data.offset, offset))
        }
    }
}

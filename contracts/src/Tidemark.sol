// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Bls} from "./Bls.sol";
import {Borsh} from "./Borsh.sol";
import {Outcome, Result, Results} from "./Results.sol";

/// @notice What a committee signs about a batch. `docs/formats.md` gives its bytes.
struct Statement {
    uint64 epoch;
    bytes32 batch;
    uint32 resultCount;
    bytes32 resultRoot;
    // If the batch hands over to another key, that key's first epoch and the key. Otherwise zero and empty.
    uint64 nextEpoch;
    bytes nextKey;
}

/// @title The batches of one Tidemark network
/// @notice Anyone may post a batch that its committee has signed, and any contract may then read its results.
/// There is no owner.
contract Tidemark {
    /// @notice The epochs that a key signs for: from `first`, and before `end`.
    struct Term {
        uint64 first;
        uint64 end;
    }

    /// @dev The `end` of a key that has not handed over.
    uint64 private constant OPEN = type(uint64).max;

    /// @notice The network's genesis hash, which every signature covers.
    bytes32 public immutable GENESIS;
    /// @notice The Keccak-256 of the key that this contract started with. Whoever deployed the contract chose
    /// it, so compare it with the genesis before you trust the contract.
    bytes32 public immutable FIRST_KEY;

    /// @notice The term of each key, by its Keccak-256. An unknown key's `end` is zero.
    mapping(bytes32 keyHash => Term term) public terms;
    /// @dev One hash of each batch's hash and results, because every further word would cost 22,100 gas.
    mapping(uint64 epoch => bytes32 record) private records;

    /// @notice A batch was posted.
    /// @param epoch Its epoch.
    /// @param batch Its hash.
    event Posted(uint64 indexed epoch, bytes32 batch);
    /// @notice A handover was posted.
    /// @param firstEpoch The first epoch that the new key signs for.
    /// @param keyHash The new key's Keccak-256.
    event HandedOver(uint64 indexed firstEpoch, bytes32 keyHash);

    /// @notice The first key is not a point of G2, or is the one for which anyone can sign.
    error BadKey();
    /// @notice This very batch has been posted before.
    error AlreadyPosted(uint64 epoch);
    /// @notice Another batch has been posted for this epoch, and the first stands.
    error EpochTaken(uint64 epoch);
    /// @notice No handover that has been posted names this key.
    error UnknownKey();
    /// @notice The key signs only for the epochs from `first`, and before `end`.
    error WrongEra(uint64 first, uint64 end);
    /// @notice The key has handed over already.
    error AlreadyHandedOver();
    /// @notice The next key has the wrong length, or its first epoch is not after the batch's.
    error BadHandover();
    /// @notice The signature is not this key's on this statement in this network.
    error BadSignature();
    /// @notice No batch has been posted for this epoch.
    error NotPosted(uint64 epoch);

    /// @notice Starts from a network's genesis.
    /// @param genesis The genesis hash.
    /// @param key The key of the genesis's coin.
    constructor(bytes32 genesis, bytes memory key) {
        require(Bls.isKey(key), BadKey());
        GENESIS = genesis;
        FIRST_KEY = keccak256(key);
        terms[FIRST_KEY] = Term(0, OPEN);
    }

    /// @notice Takes a batch. Batches may come in any order or not at all, but the handover that names a key
    /// must come before that key's batches.
    /// @param statement What the committee signed.
    /// @param key The committee's key.
    /// @param signature The committee's signature.
    function post(Statement calldata statement, bytes calldata key, bytes calldata signature) external {
        uint64 epoch = statement.epoch;
        bytes32 record = _record(statement.batch, statement.resultCount, statement.resultRoot);
        require(records[epoch] != record, AlreadyPosted(epoch));
        require(records[epoch] == 0, EpochTaken(epoch));

        Term storage term = terms[keccak256(key)];
        require(term.end != 0, UnknownKey());
        require(term.first <= epoch && epoch < term.end, WrongEra(term.first, term.end));
        require(Bls.verify(key, _message(statement), signature), BadSignature());

        records[epoch] = record;
        emit Posted(epoch, statement.batch);
        if (statement.nextKey.length != 0) {
            require(term.end == OPEN, AlreadyHandedOver());
            bytes32 keyHash = keccak256(statement.nextKey);
            term.end = statement.nextEpoch;
            terms[keyHash] = Term(statement.nextEpoch, OPEN);
            emit HandedOver(statement.nextEpoch, keyHash);
        }
    }

    /// @notice Whether an epoch's batch has been posted.
    /// @param epoch The epoch.
    /// @return True if its results can be read.
    function isPosted(uint64 epoch) external view returns (bool) {
        return records[epoch] != 0;
    }

    /// @notice Reads a project's result in a posted batch. It reverts unless the proof settles the matter, so
    /// whoever supplies the proof cannot choose the answer.
    /// @param epoch The batch's epoch.
    /// @param project The project's number.
    /// @param leastBackers How many submitters must have backed the hash. One vote alone is a majority too.
    /// @param proof The packed proof that `docs/formats.md` describes.
    /// @return found The result, whose hash is zero unless its outcome is `Agreed`.
    function result(uint64 epoch, uint32 project, uint32 leastBackers, bytes calldata proof)
        external
        view
        returns (Result memory found)
    {
        require(records[epoch] != 0, NotPosted(epoch));
        Results.Reading memory reading = Results.read(proof, project);
        require(_record(reading.batch, reading.count, reading.root) == records[epoch], Results.BadProof());
        require(reading.reachesDown && reading.reachesUp, Results.WrongPages());
        found = reading.result;
        if (found.outcome == Outcome.Agreed && found.backers < leastBackers) {
            (found.outcome, found.hash) = (Outcome.TooFewBackers, 0);
        }
    }

    function _record(bytes32 batch, uint32 count, bytes32 root) private pure returns (bytes32) {
        return keccak256(abi.encode(batch, count, root));
    }

    function _message(Statement calldata statement) private view returns (bytes memory) {
        bytes memory successor = hex"00";
        if (statement.nextKey.length != 0 || statement.nextEpoch != 0) {
            require(statement.nextKey.length == Bls.KEY_BYTES && statement.nextEpoch > statement.epoch, BadHandover());
            successor = bytes.concat(hex"01", Borsh.u64(statement.nextEpoch), statement.nextKey);
        }
        return bytes.concat(
            "\x17tidemark/v1/attestation",
            GENESIS,
            Borsh.u64(statement.epoch),
            statement.batch,
            Borsh.u32(statement.resultCount),
            statement.resultRoot,
            successor
        );
    }
}

// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import {Tidemark} from "./Tidemark.sol";

/// @notice Asks about many epochs in one call. It is never deployed: the relay tries its deployment with
/// `eth_call`, and the answer comes back in place of the code.
contract Survey {
    /// @notice Returns a byte for each epoch, which is 1 if its batch is posted and 0 if not.
    /// @param tidemark The contract to ask.
    /// @param epochs The epochs to ask about.
    constructor(Tidemark tidemark, uint64[] memory epochs) {
        bytes memory posted = new bytes(epochs.length);
        for (uint256 i = 0; i < epochs.length; ++i) {
            if (tidemark.isPosted(epochs[i])) posted[i] = 0x01;
        }
        // solhint-disable-next-line no-inline-assembly
        assembly ("memory-safe") {
            return(add(posted, 32), mload(posted))
        }
    }
}

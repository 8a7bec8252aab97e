// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

/// @title Numbers as Tidemark encodes them
/// @notice They are little-endian, where the EVM's are big-endian.
library Borsh {
    function u32(uint32 number) internal pure returns (bytes4) {
        return bytes4(_reverse(number));
    }

    function u64(uint64 number) internal pure returns (bytes8) {
        return bytes8(u32(uint32(number))) | (bytes8(u32(uint32(number >> 32))) >> 32);
    }

    function readU32(bytes4 encoded) internal pure returns (uint32) {
        return _reverse(uint32(encoded));
    }

    function _reverse(uint32 number) private pure returns (uint32) {
        number = ((number & 0xff00ff00) >> 8) | ((number & 0x00ff00ff) << 8);
        return (number >> 16) | (number << 16);
    }
}

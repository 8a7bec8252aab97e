// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

/// @title BLS12-381 signatures in G1, with keys in G2
/// @notice It uses the precompiles of EIP-2537, and their encoding of points.
library Bls {
    uint256 internal constant KEY_BYTES = 256;
    uint256 private constant SIGNATURE_BYTES = 128;

    address private constant MODEXP = address(0x05);
    address private constant G1_ADD = address(0x0b);
    address private constant PAIRING = address(0x0f);
    address private constant MAP_TO_G1 = address(0x10);

    /// @dev The tag for hashing to the curve, followed by its length.
    bytes private constant DST = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_\x2b";
    bytes private constant MODULUS =
        hex"1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";
    bytes private constant MINUS_G2_GENERATOR =
        hex"00000000000000000000000000000000024aa2b2f08f0a91260805272dc51051"
        hex"c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8"
        hex"0000000000000000000000000000000013e02b6052719f607dacd3a088274f65"
        hex"596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e"
        hex"000000000000000000000000000000000d1b3cc2c7027888be51d9ef691d77bc"
        hex"b679afda66c73f17f9ee3837a55024f78c71363275a75d75d86bab79f74782aa"
        hex"0000000000000000000000000000000013fa4d4a0ad8b1ce186ed5061789213d"
        hex"993923066dddaf1040bc3ff59f825c78df74f2d75467e25e0f55f8a00fa030ed";

    /// @notice The chain lacks EIP-2537, or the call had too little gas.
    error PrecompileFailed();

    /// @dev Whether this is a point of G2 other than zero. The pairing refuses any point outside its groups.
    function isKey(bytes memory key) internal view returns (bool) {
        // This tells a chain without the precompiles from a bad key.
        _call(G1_ADD, new bytes(2 * SIGNATURE_BYTES));
        return key.length == KEY_BYTES && keccak256(key) != keccak256(new bytes(KEY_BYTES))
            && _pairsToOne(bytes.concat(new bytes(SIGNATURE_BYTES), key));
    }

    /// @dev Checks that e(signature, -generator) * e(hash of the message, key) = 1. The key must be a sound one.
    function verify(bytes calldata key, bytes memory message, bytes calldata signature) internal view returns (bool) {
        return signature.length == SIGNATURE_BYTES
            && _pairsToOne(bytes.concat(signature, MINUS_G2_GENERATOR, _hashToG1(message), key));
    }

    /// @dev RFC 9380's `hash_to_curve`. The first five hashes are its `expand_message_xmd`, for 128 bytes.
    function _hashToG1(bytes memory message) private view returns (bytes memory) {
        bytes memory dst = DST;
        bytes32 b0 = sha256(bytes.concat(new bytes(64), message, hex"008000", dst));
        bytes32 b1 = sha256(bytes.concat(b0, hex"01", dst));
        bytes32 b2 = sha256(bytes.concat(b0 ^ b1, hex"02", dst));
        bytes32 b3 = sha256(bytes.concat(b0 ^ b2, hex"03", dst));
        bytes32 b4 = sha256(bytes.concat(b0 ^ b3, hex"04", dst));
        return _call(G1_ADD, bytes.concat(_mapToG1(b1, b2), _mapToG1(b3, b4)));
    }

    function _mapToG1(bytes32 high, bytes32 low) private view returns (bytes memory) {
        // Raising the 64 bytes to the power of 1 reduces them to an element of the field.
        bytes memory element = _call(MODEXP, bytes.concat(abi.encode(64, 1, 48, high, low), hex"01", MODULUS));
        return _call(MAP_TO_G1, bytes.concat(bytes16(0), element));
    }

    function _pairsToOne(bytes memory pairs) private view returns (bool) {
        (bool succeeded, bytes memory output) = PAIRING.staticcall(pairs);
        return succeeded && uint256(bytes32(output)) == 1;
    }

    function _call(address precompile, bytes memory input) private view returns (bytes memory) {
        (bool succeeded, bytes memory output) = precompile.staticcall(input);
        require(succeeded && output.length != 0, PrecompileFailed());
        return output;
    }
}

//! A gateway's voucher, as a client is shown it and as a gateway is sent it. The binary form is a voucher's
//! only one, and is never a bare key. A gateway's report of its strain is parsed here too.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::{binary, json, sow, to_json};
use tidemark_types::api::{GatewayReport, Voucher};
use tidemark_types::{Hash, PublicKey, Signature, encode};

const SEED: Voucher = Voucher {
    validator: PublicKey([1; 32]),
    gateway: PublicKey([2; 32]),
    until: 1_800_000_000,
    signature: Signature([3; 64]),
};

const REPORT: GatewayReport = GatewayReport {
    secret: Hash([4; 32]),
    ms_ago: [None, Some(100)],
    signed: Some((SEED.gateway, SEED.signature)),
};

fuzz_target!(init: sow("voucher", [encode(&SEED), to_json(&SEED), to_json(&REPORT)]), |bytes: &[u8]| {
    json::<GatewayReport>(bytes);
    if let Some(voucher) = json::<Voucher>(bytes).or_else(|| binary(bytes)) {
        let shown = encode(&voucher);
        assert_eq!(binary(&shown), Some(voucher));
        assert_eq!((shown.len(), PublicKey::from_der(&shown)), (136, None));
    }
});

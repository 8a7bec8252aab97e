//! Pins `docs/vectors.json`, which clients in other languages test themselves against.
//!
//! Each case states its verdict by hand, and is written only if this crate agrees. After a
//! deliberate change of format, run with `UPDATE_VECTORS=1` and update `docs/formats.md`.

mod attestations;
mod attested;
mod bundles;
mod chain;
mod contract;
mod eras;
mod forgers;
mod network;
mod outcomes;
mod proofs;
mod redemptions;
mod registrars;
mod rescues;
mod zip215;

use borsh::BorshSerialize;
use network::Network;
use serde::Serialize;
use serde_json::{Value, json};
use tidemark_types::merkle::Tree;
use tidemark_types::{Certificate, Domain, Hash, encode};

/// A value in both its forms, with its tagged hash.
fn hashed(value: &(impl Serialize + BorshSerialize), hash: Hash) -> Value {
    json!({ "value": value, "encoding": const_hex::encode(encode(value)), "hash": hash })
}

fn submissions(network: &Network) -> Vec<Value> {
    let case = |submission: &tidemark_types::Submission| {
        let claim = submission.claim;
        json!({
            "seed": Hash(network::submitter(claim.submitter.0).seed()),
            "claim": claim,
            "message": const_hex::encode(zip215::message(&network.genesis, Domain::Submission, &claim)),
            "signature": submission.signature,
        })
    };
    network.submissions.iter().take(3).map(case).collect()
}

fn amendments(network: &Network) -> Vec<Value> {
    let signed = network::amendment(&network.genesis);
    assert!(
        network
            .genesis
            .judge(&signed, signed.amendment.expires)
            .is_ok()
    );
    let mut case = hashed(&signed.amendment, signed.amendment.hash());
    case["signatures"] = json!(signed.signatures);
    vec![case]
}

fn trees() -> Vec<Value> {
    let case = |leaves: u32| {
        let tree = Tree::new(0..leaves);
        let paths: Vec<_> = (0..leaves as usize).map(|index| tree.path(index)).collect();
        json!({ "leaves": leaves, "root": tree.root(), "paths": paths })
    };
    [0, 1, 2, 3, 5, 7].map(case).into()
}

fn sections() -> Vec<(&'static str, Vec<Value>)> {
    let network = Network::new();
    let parcel = &network.parcel;
    let certificate = Certificate {
        parcel: parcel.header.hash(),
        acks: parcel.acks.clone(),
    };
    let headers = network
        .batches
        .iter()
        .map(|batch| hashed(batch.header(), batch.header().hash()));
    vec![
        (
            "genesis",
            vec![hashed(network.genesis.charter(), network.genesis.hash())],
        ),
        ("submissions", submissions(&network)),
        ("bundles", bundles::signed(&network.genesis)),
        ("bundle_splits", bundles::splits(&network.genesis)),
        ("signatures", zip215::vectors(&network.genesis)),
        ("amendments", amendments(&network)),
        ("registrars", registrars::vectors()),
        ("trees", trees()),
        (
            "certificates",
            vec![hashed(&certificate, certificate.hash())],
        ),
        (
            "parcel_headers",
            vec![hashed(&parcel.header, parcel.header.hash())],
        ),
        ("batch_headers", headers.collect()),
        ("receipts", proofs::receipts(&network)),
        ("batches", proofs::batches(&network)),
        ("results", proofs::results(&network)),
        ("fates", proofs::fates(&network)),
        ("eras", eras::vectors(&network)),
        ("rescue_records", rescues::records()),
        ("rescues", rescues::vectors()),
        ("redemptions", redemptions::vectors()),
        ("attestations", attestations::vectors()),
        ("outcomes", outcomes::vectors()),
    ]
}

#[test]
fn the_published_vectors_are_what_this_crate_signs_hashes_and_accepts() {
    // One case a line, so that a change of format shows in a diff as the cases that it touches.
    let section = |(name, cases): (&str, Vec<Value>)| {
        let lines: Vec<_> = cases.iter().map(|case| format!("    {case}")).collect();
        format!("  \"{name}\": [\n{}\n  ]", lines.join(",\n"))
    };
    let sections: Vec<_> = sections().into_iter().map(section).collect();
    let vectors = format!("{{\n{}\n}}\n", sections.join(",\n"));

    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors.json");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, &vectors).unwrap();
    }
    let parse = |text: &str| serde_json::from_str::<Value>(text).unwrap();
    let published = parse(&std::fs::read_to_string(path).unwrap());
    for (name, cases) in parse(&vectors).as_object().unwrap() {
        assert!(
            published[name] == *cases,
            "the format of {name} has changed"
        );
    }
}

#[test]
fn the_page_of_formats_names_every_tag_in_the_workspace() {
    let page = include_str!("../../../../docs/formats.md");
    let mut paths = vec![std::path::Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("")];
    let mut tags = 0;
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
        } else if path.extension().is_some_and(|extension| extension == "rs")
            && !path.ends_with(file!())
        {
            for rest in std::fs::read_to_string(&path)
                .unwrap()
                .split("\"tidemark/v1/")
                .skip(1)
            {
                let name = rest.split('"').next().unwrap();
                assert!(
                    page.contains(&format!("(\"{name}\",")),
                    "{name}, from {path:?}"
                );
                tags += 1;
            }
        }
    }
    assert!(tags > 0);
}

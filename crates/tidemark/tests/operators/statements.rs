//! `tidemark verify` on saved replies of `/v1/statement`.

use std::fs;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

#[test]
fn verify_accepts_only_the_genuine_statements_among_the_vectors_and_says_what_they_list() {
    let vectors: Value = include_str!("../../../../docs/vectors.json")
        .parse()
        .unwrap();
    for case in vectors["outcomes"].as_array().unwrap() {
        let folder = TempDir::new().unwrap();
        for name in ["genesis", "handovers", "proof"] {
            fs::write(folder.path().join(name), case[name].to_string()).unwrap();
        }
        let mut verify = Command::new(env!("CARGO_BIN_EXE_tidemark"));
        verify.args("verify proof --offline genesis --handovers handovers".split(' '));
        let output = verify.current_dir(&folder).output().unwrap();
        let (printed, why) = (String::from_utf8(output.stdout).unwrap(), &case["why"]);
        // That proof is genuine. It only says nothing of the case's claims.
        let is_genuine = case["verdict"] == "valid" || why == "another submitter's leaf";
        assert_eq!(output.status.success(), is_genuine, "{why}");
        assert_eq!(
            printed.starts_with("REPLACED"),
            case["verdict"] == "replaced"
        );
        if why == "several submitters" {
            assert!(
                printed.contains("Nothing from submitters 3 to 4."),
                "{printed}"
            );
            assert!(
                printed.contains("project 0 in epoch 2. It was outvoted."),
                "{printed}"
            );
        }
    }
}

//! Names the commit that the program is built from.

use std::env;
use std::process::Command;

/// `git archive` writes the commit in place of this, because `.gitattributes` tells it to.
const ARCHIVED: &str = "$Format:%H$";

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    let text = String::from_utf8(output.stdout).ok()?;
    output.status.success().then(|| text.trim().into())
}

fn commit() -> Option<String> {
    // Otherwise each commit would have developers build all the servers and their tests again.
    if env::var("PROFILE").ok()? != "release" {
        return Some("dev".into());
    }
    if !ARCHIVED.starts_with('$') {
        return Some(ARCHIVED[..10].into());
    }
    // Sources may have been copied into some other project's repository.
    git(&["ls-files", "--error-unmatch", "build.rs"])?;
    let moves = git(&["rev-parse", "--git-path", "logs/HEAD"])?;
    println!("cargo::rerun-if-changed={moves}");
    git(&["rev-parse", "--short=10", "HEAD"])
}

fn main() {
    println!("cargo::rerun-if-env-changed=TIDEMARK_COMMIT");
    let given = env::var("TIDEMARK_COMMIT").ok().filter(|it| !it.is_empty());
    let commit = given.or_else(commit).unwrap_or("unknown".into());
    println!("cargo::rustc-env=BUILT_FROM={commit}");
}

//! The exit code of a command that reads from the mesh, and gets no answer.

use std::process::ExitCode;

use anyhow::Result;
use tidemark_client::{Error, Server};
use tidemark_types::Invalid;
use tidemark_types::api::RequestCode;

use crate::mesh::MeshArgs;
use crate::output::NotYet;

/// Turns the servers' trouble into [`NotYet`], so that a script does not take it for the answer "no".
pub fn or_cannot_tell(outcome: Result<ExitCode>) -> Result<ExitCode> {
    outcome.map_err(|error| match error.downcast_ref().is_some_and(may_pass) {
        true => error.context(NotYet("cannot tell".into())),
        false => error,
    })
}

/// For a command whose exit code 1 is an answer. The one server at a URL can make the start fail in any
/// way, and must not give that answer by doing so.
pub fn doubting_start(mesh: &MeshArgs, error: anyhow::Error) -> anyhow::Error {
    if mesh.url().is_none_or(|url| Server::at(url).is_err()) {
        return error;
    }
    match error.downcast::<Error>() {
        Ok(error) if may_pass(&error) => error.into(),
        Ok(error) => Error::Hearsay(error.into()).into(),
        Err(error) => error,
    }
}

/// Whether the servers are the trouble, and may do better later. If not, what was asked is wrong.
fn may_pass(error: &Error) -> bool {
    use Error::{AmbiguousUrl, File, Genesis, NotTheLog, OtherNetwork, Url, ValidatorCount};
    match error {
        File { .. } | Genesis(_) | ValidatorCount { .. } => false,
        Url(_) | AmbiguousUrl(_) | OtherNetwork(_) | NotTheLog(_) => false,
        // If most servers' replies do not verify, they are another network's.
        Error::Invalid(why) => *why == Invalid::Replaced,
        // The URL has a wrong path, or is not a validator's.
        Error::Problem(it) if it.is(RequestCode::NotFound) => false,
        Error::TimedOut(Some(why)) | Error::Unread(_, why) => may_pass(why),
        error => !error.is_for_good(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_that_cannot_be_read_is_not_the_answer_no() {
        let cannot_tell =
            |error: Error| or_cannot_tell(Err(error.into())).is_err_and(|it| it.is::<NotYet>());
        assert!(cannot_tell(Invalid::Encoding.into()));
        assert!(cannot_tell(Error::SharedUrls));
        assert!(!cannot_tell(Invalid::Signature.into()));
    }
}

//! Turns the Rust client's errors into the exceptions of `tidemark_mesh.errors`.

use pyo3::PyErr;
use pyo3::exceptions::{PyOSError, PyRuntimeError};
use tidemark_client::{Error, Failure, SignError, VoteError};
use tidemark_types::RefusalCode;
use tidemark_types::api::Problem;
use tidemark_types::files::FileError;

pyo3::import_exception!(tidemark_mesh.errors, Invalid);
pyo3::import_exception!(tidemark_mesh.errors, Refused);
pyo3::import_exception!(tidemark_mesh.errors, Replaced);
pyo3::import_exception!(tidemark_mesh.errors, SecondHash);
pyo3::import_exception!(tidemark_mesh.errors, Unavailable);

pub fn closed() -> PyErr {
    PyRuntimeError::new_err("the client is closed")
}

pub fn invalid(why: impl ToString) -> PyErr {
    Invalid::new_err(why.to_string())
}

fn refused(problem: impl Into<Problem>) -> PyErr {
    let Problem { code, message, .. } = problem.into();
    let code = serde_json::json!(code).as_str().map(String::from);
    Refused::new_err((code, message))
}

/// The exception for a client that could not be made, or a read that failed.
pub fn raised(error: impl Into<Error>) -> PyErr {
    exception(&error.into())
}

fn exception(error: &Error) -> PyErr {
    match error {
        Error::Genesis(FileError::Read(path, why)) => PyOSError::new_err((
            why.raw_os_error(),
            why.to_string(),
            path.as_os_str().to_owned(),
        )),
        Error::Store(why) => PyOSError::new_err(why.to_string()),
        Error::Unrecorded(..) => PyOSError::new_err(error.to_string()),
        Error::UnknownProject(_) => refused(RefusalCode::UnknownProject),
        Error::Unregistered(_) => refused(RefusalCode::UnknownSubmitter),
        Error::Replaced(epoch) => Replaced::new_err(epoch.0),
        Error::Problem(problem) if error.is_for_good() => refused(problem.clone()),
        error @ (Error::File { .. }
        | Error::Genesis(_)
        | Error::ValidatorCount { .. }
        | Error::Url(_)
        | Error::AmbiguousUrl(_)
        | Error::OtherNetwork(_)
        | Error::ForgedSummary
        | Error::BlockTime(_)
        | Error::Range(_)
        | Error::Invalid(_)
        | Error::Rival(_)) => invalid(error),
        error => Unavailable::new_err(error.to_string()),
    }
}

/// The exception for a submission that got no receipt.
pub fn no_receipt(failure: Failure) -> PyErr {
    match failure {
        Failure::Refused(it) if it.retry_after_ms.is_none() => refused(it),
        Failure::Refused(it) => Unavailable::new_err(format!("{}: {it}", it.code.name())),
        Failure::SecondHash(_) => SecondHash::new_err(("second_hash", failure.to_string())),
        Failure::Unanswered => Unavailable::new_err(failure.to_string()),
    }
}

/// The exception for a hash that the client would not sign.
pub fn unsigned(error: SignError) -> PyErr {
    let code = match error {
        SignError::SecondHash { .. } => {
            return SecondHash::new_err(("second_hash", error.to_string()));
        }
        SignError::Unrecorded(_) => return PyOSError::new_err(error.to_string()),
        SignError::Forgotten(_) => RefusalCode::TooLate,
        SignError::TooFarAhead(_) => RefusalCode::TooEarly,
    };
    refused(Problem::new(code, error.to_string()))
}

/// The exception for a vote that has no receipt.
pub fn failed_vote(error: VoteError) -> PyErr {
    match error {
        VoteError::NotOurKey => invalid(error),
        VoteError::Early(_) => refused(Problem::new(RefusalCode::TooEarly, error.to_string())),
        VoteError::Undecided(_) | VoteError::Unprovable(_) => {
            Unavailable::new_err(error.to_string())
        }
        VoteError::LookUp(why) => exception(&why),
        VoteError::Unsigned(why) => unsigned(why),
        VoteError::NoReceipt(why) => no_receipt(why),
        VoteError::Store(why) => raised(why),
    }
}

//! Says why a connection failed, in words that tell a person what to do.

use std::error::Error;
use std::io;

use rustls::{AlertDescription, CertificateError};
use tokio::time::error::Elapsed;

use super::trust::TRUST;

const NO_HTTP2: &str = "it does not speak HTTP/2: turn that on in any proxy in front of it";

/// Describes the innermost cause of an error, which is the useful one, such as "connection refused".
pub fn in_plain_words(error: &(dyn Error + 'static)) -> String {
    // An `io::Error` does not give the error that it wraps as its source.
    let wrapped = error.downcast_ref().and_then(io::Error::get_ref);
    if let Some(cause) = wrapped.map(|it| it as _).or(error.source()) {
        return in_plain_words(cause);
    }
    if let Some(error) = error.downcast_ref() {
        return about_tls(error);
    }
    let is_cut = |it: &io::Error| it.kind() == io::ErrorKind::UnexpectedEof;
    match error.downcast_ref::<h2::Error>() {
        // The first bytes of any other protocol read as the length of a huge frame.
        Some(error) if error.reason() == Some(h2::Reason::FRAME_SIZE_ERROR) => {
            format!("{NO_HTTP2}, and check the URL's port and scheme")
        }
        Some(error) if error.get_io().is_some_and(is_cut) => "it closed the connection".into(),
        _ if error.is::<Elapsed>() => "it timed out".into(),
        _ => error.to_string(),
    }
}

fn about_tls(error: &rustls::Error) -> String {
    use rustls::Error::{AlertReceived, InvalidCertificate, InvalidMessage};
    match error {
        InvalidCertificate(why) => format!("its certificate {}", about_certificate(why)),
        InvalidMessage(_) => "it does not speak TLS: check the URL's port, or try http://".into(),
        AlertReceived(AlertDescription::NoApplicationProtocol) => NO_HTTP2.into(),
        error => format!("no secure connection could be agreed with it ({error})"),
    }
}

fn about_certificate(error: &CertificateError) -> String {
    use CertificateError as Is;
    let advice = match &TRUST.lock().fault {
        Some(why) => format!("SSL_CERT_FILE cannot be used ({why})"),
        None => "to trust a private one, name its file in SSL_CERT_FILE".into(),
    };
    let is_authority = |it: &(dyn Error + Send + Sync + 'static)| {
        it.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity)
    };
    match error {
        Is::UnknownIssuer | Is::BadSignature => format!("is from no trusted authority: {advice}"),
        Is::Expired | Is::ExpiredContext { .. } => "has expired, by this machine's clock".into(),
        Is::NotValidYet | Is::NotValidYetContext { .. } => {
            "is not valid yet, by this machine's clock".into()
        }
        Is::NotValidForName | Is::NotValidForNameContext { .. } => {
            "is for another name than the one in the URL".into()
        }
        Is::Other(why) if is_authority(&*why.0) => {
            "is an authority's: its operator must give it one that is marked CA:FALSE".into()
        }
        error => format!("is not valid ({error})"),
    }
}

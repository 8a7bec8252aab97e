//! Reads a PEM file of certificates. The parser alone would skip in silence what it cannot make out.

use std::path::Path;

use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;

use super::{FileError, read_text};

const END: &str = "-----END CERTIFICATE-----";

/// A file's sound certificates, and an error if it has none, or has others besides.
pub fn read_certificates(path: &Path) -> (Vec<CertificateDer<'static>>, Result<(), FileError>) {
    let text = match read_text(path) {
        Ok(text) => text
            .replace('\u{feff}', "")
            .replace("-----BEGIN ", "\n-----BEGIN "),
        Err(error) => return (Vec::new(), Err(error)),
    };
    let text = Vec::from_iter(text.lines().map(str::trim)).join("\n");
    let parsed = text
        .split_inclusive(END)
        .flat_map(|it| CertificateDer::from_pem_slice(it.as_bytes()));
    let sound = Vec::from_iter(parsed.filter(|it| webpki::anchor_from_trusted_cert(it).is_ok()));
    let marks = |mark| text.matches(mark).count();
    let all = marks("CERTIFICATE-----")
        .div_ceil(2)
        .max(marks("BEGIN CERTIFICATE") - marks("BEGIN CERTIFICATE REQUEST"));
    let outcome = match sound.len() {
        count if count > 0 && count >= all && marks("-----BEGIN") == marks("-----END") => Ok(()),
        _ => Err(FileError::NotCertificates(path.into())),
    };
    (sound, outcome)
}

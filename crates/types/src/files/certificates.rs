//! Reads a PEM file of certificates. The parser alone would skip in silence what it cannot make out.

use std::path::Path;

use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;

use super::{FileError, with_plain_lines};

const END: &str = "-----END CERTIFICATE-----";

/// A file's sound certificates, and an error if it has none, or has others besides.
pub fn read_certificates(path: &Path) -> (Vec<CertificateDer<'static>>, Result<(), FileError>) {
    let text = match std::fs::read(path) {
        // Outside its certificates, a file may hold text in any encoding.
        Ok(bytes) => without_comments(&encoding_rs::UTF_8.decode(&bytes).0),
        Err(why) => return (Vec::new(), Err(FileError::Read(path.into(), why))),
    };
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

/// Trims each line, and leaves out any certificate that a `#` before its first line has turned off.
fn without_comments(text: &str) -> String {
    let text = with_plain_lines(text).replace('\u{feff}', "");
    let (mut kept, mut is_off) = (String::new(), false);
    // Files may have been joined with no line feed.
    for line in text
        .replace(END, &format!("{END}\n"))
        .lines()
        .map(str::trim)
    {
        if line.contains("-----BEGIN ") {
            is_off = line.starts_with('#');
        }
        if !is_off && !line.starts_with('#') {
            kept.extend([line, "\n"]);
        }
        is_off &= !line.contains("-----END ");
    }
    kept
}

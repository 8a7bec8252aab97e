//! [`Url`], which keeps the password in a server's URL out of everything that is shown.

use std::fmt;

use data_encoding::BASE64;
use percent_encoding::percent_decode_str;

const QUOTES: [char; 2] = ['"', '\''];

/// A server's URL as a person gave it, such as `https://user:password@host`.
///
/// The user and the password are only for that server. Printing or serializing a `Url` leaves both
/// out, since a token often stands in the user's place. It leaves out a query for the same reason.
#[derive(Clone, PartialEq, Eq, serde::Deserialize)]
#[serde(from = "String")]
pub struct Url(String);

impl Url {
    /// The whole text, for making another `Url`. Never show it.
    pub fn with_password(&self) -> &str {
        &self.0
    }

    /// The value of the `Authorization` header, if the URL has a user or a password.
    pub fn authorization(&self) -> Option<String> {
        let login = self.parts().login?;
        let mut bytes = Vec::from_iter(percent_decode_str(login));
        bytes.extend((!login.contains(':')).then_some(b':'));
        Some(format!("Basic {}", BASE64.encode(&bytes)))
    }

    /// Whether its last `@` may either end a password or be part of a path. Such a URL must not be
    /// called, since a wrong guess would send part of a password to the wrong host.
    pub fn is_ambiguous(&self) -> bool {
        self.parts()
            .login
            .is_some_and(|it| it.contains(['/', '?', '#']))
    }

    /// Another URL, with this one's password if it has the same scheme, host and port.
    #[must_use]
    pub fn lend_password_to(&self, other: Self) -> Self {
        let (ours, theirs) = (self.parts(), other.parts());
        match (ours.login, theirs.login) {
            (Some(login), None) if ours.origin() == theirs.origin() => {
                Self(format!("{}{login}@{}", theirs.scheme, theirs.rest))
            }
            _ => other,
        }
    }

    /// A URL parser would not do, because a password must be hidden even in a mistyped URL.
    fn parts(&self) -> Parts<'_> {
        let is_scheme = |&end: &usize| !self.0[..end].contains([':', '@']);
        let end = self.0.find("://").filter(is_scheme);
        let (scheme, rest) = self.0.split_at(end.map_or(0, |end| end + "://".len()));
        let (login, after) = rest.rsplit_once('@').unzip();
        Parts {
            scheme,
            login,
            rest: after.unwrap_or(rest),
        }
    }
}

struct Parts<'a> {
    /// With its `://`, or else empty.
    scheme: &'a str,
    login: Option<&'a str>,
    rest: &'a str,
}

impl Parts<'_> {
    fn origin(&self) -> (&str, Option<&str>) {
        (self.scheme, self.rest.split('/').next())
    }
}

/// Some text, such as a parser's error, less the passwords of the URLs that it quotes.
pub(crate) fn without_passwords(text: &str) -> String {
    let shown = |word: &str| match word.find("://") {
        Some(place) => format!("{}{}", &word[..place], Url::from(&word[place..])),
        None if word.find(':').is_some_and(|it| word[it..].contains('@')) => {
            let url = word.trim_start_matches(QUOTES);
            format!("{}{}", &word[..word.len() - url.len()], Url::from(url))
        }
        None => word.into(),
    };
    // Within quotes, a password may have spaces.
    let quoted = |part: &str| match part.starts_with("http") && part.contains("://") {
        true => Url::from(part).to_string(),
        false => part.into(),
    };
    let mut parts = text.split_inclusive("://");
    let text = String::from_iter(parts.next().into_iter().chain(parts.map(after_login)));
    let text = String::from_iter(text.split_inclusive(QUOTES).map(quoted));
    text.split_inclusive(char::is_whitespace)
        .map(shown)
        .collect()
}

/// The text after a scheme, less whatever could be a `user:password@`. A password may have spaces and
/// quotes, and so may look just like a port and some prose.
fn after_login(text: &str) -> &str {
    let after = || {
        let at = text.lines().next()?.rfind('@')?;
        let (login, rest) = (&text[..at], &text[at + 1..]);
        let (user, _) = login.split_once(':')?;
        let is_host = user.contains([' ', '/', '[']);
        (!is_host).then_some(rest)
    };
    after().unwrap_or(text)
}

impl<T: Into<String>> From<T> for Url {
    fn from(text: T) -> Self {
        Self(text.into())
    }
}

impl From<&Url> for Url {
    fn from(url: &Url) -> Self {
        url.clone()
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Parts { scheme, rest, .. } = self.parts();
        let Some((place, query)) = rest.split_once('?') else {
            return write!(f, "{scheme}{rest}");
        };
        let after =
            query.trim_start_matches(|it: char| !it.is_whitespace() && !QUOTES.contains(&it));
        write!(f, "{scheme}{place}?…{after}")
    }
}

impl fmt::Debug for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.to_string())
    }
}

impl serde::Serialize for Url {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_form_of_a_url_shows_its_password_however_it_is_mistyped() {
        for text in [
            "https://me:hidden@host",
            "https://hidden@host",
            "https://me:a@hidden@host",
            "https://me:a/hidden#?@host",
            "https:/me:hidden@host",
            "me:hidden://@host",
        ] {
            let url = Url::from(text);
            let shown = format!("{url} {url:?} {}", serde_json::json!(url));
            assert!(
                !shown.contains("hidden") && shown.contains("host"),
                "{shown}"
            );
        }
    }

    #[test]
    fn an_error_keeps_its_words_between_a_url_and_an_unrelated_at_sign() {
        for url in ["host", "host/a:b", "[::1]:80", "host said:no"] {
            let error = format!("error: http://{url} failed, so ask me@home");
            assert_eq!(without_passwords(&error), error);
        }
    }

    #[test]
    fn an_error_shows_no_password_that_looks_like_a_port_and_prose() {
        for password in [
            "1 hidden",
            " hidden",
            "80, hidden",
            "80/a hidden",
            "a@b hidden c",
        ] {
            let error = format!("cannot read HTTP://me:{password}@host:1: no such file");
            assert_eq!(
                without_passwords(&error),
                "cannot read HTTP://host:1: no such file"
            );
        }
    }

    #[test]
    fn the_password_is_sent_decoded() {
        let header = |text: &str| Url::from(text).authorization();
        // The example of RFC 7617.
        let sesame = header("https://Aladdin:open%20sesame@host").unwrap();
        assert_eq!(sesame, "Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==");
        assert_eq!(header("https://token@host"), header("https://token:@host"));
        assert_eq!(header("https://host:443"), None);
    }

    #[test]
    fn a_password_is_lent_only_to_its_own_origin() {
        let lent = |text: &str| {
            Url::from("https://me:pw@host/a")
                .lend_password_to(text.into())
                .0
        };
        assert_eq!(lent("https://host/b"), "https://me:pw@host/b");
        for other in [
            "http://host",
            "https://host:8",
            "https://host.example",
            "https://host/@other",
        ] {
            assert_eq!(lent(other), other);
        }
    }
}

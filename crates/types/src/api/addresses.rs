use serde::Serializer;

use super::{Url, json};

json! {
    /// The URLs of a network's servers. They need not be trusted: a wrong URL can keep a client
    /// from getting an answer, but cannot make it accept a false one. Their JSON has no passwords.
    pub struct Addresses {
        /// Each validator's base URL, in the order of the genesis.
        #[serde(serialize_with = "each_without_password")]
        pub validators: Vec<String>,
        /// The anchor log's base URL.
        #[serde(serialize_with = "without_password")]
        pub anchor: String,
    }
}

impl Addresses {
    /// The same, with the password of `given` in each URL that has its origin. A published URL has
    /// none, although it may lead to the proxy that wants that one.
    #[must_use]
    pub fn with_password_of(mut self, given: &Url) -> Self {
        for url in self.validators.iter_mut().chain([&mut self.anchor]) {
            *url = given
                .lend_password_to(Url::from(&*url))
                .with_password()
                .into();
        }
        self
    }
}

fn each_without_password<S: Serializer>(urls: &[String], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(urls.iter().map(Url::from))
}

fn without_password<S: Serializer>(url: &str, to: S) -> Result<S::Ok, S::Error> {
    to.collect_str(&Url::from(url))
}

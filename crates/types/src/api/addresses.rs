use super::json;

json! {
    /// The URLs of a network's servers. They need not be trusted: a wrong URL can keep a client
    /// from getting an answer, but cannot make it accept a false one.
    pub struct Addresses {
        /// Each validator's base URL, in the order of the genesis.
        pub validators: Vec<String>,
        /// The anchor log's base URL.
        pub anchor: String,
    }
}

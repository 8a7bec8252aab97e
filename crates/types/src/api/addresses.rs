use super::json;

json! {
    /// Where clients find a mesh's servers. Wrong addresses can deny a client its answers, but
    /// cannot make it accept a false one.
    pub struct Addresses {
        /// Each validator's base URL, in the order of the genesis.
        pub validators: Vec<String>,
        /// The anchor log's base URL.
        pub anchor: String,
    }
}

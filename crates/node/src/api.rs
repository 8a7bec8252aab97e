//! Serves the routes of the `api` crate, on a validator's or an observer's [`Handle`].

mod backend;
mod gateways;
mod source;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use tidemark_http::{BatchReader, Hearing, Ports, ServerLimits, Site};
use tidemark_types::api::Addresses;
use tidemark_types::{PublicKey, SecretKey};

use crate::Handle;

/// Serves the API until `stop` resolves.
pub async fn serve(
    ports: Ports,
    validator: Handle,
    addresses: Option<Addresses>,
    key: Option<SecretKey>,
    gateways: Vec<PublicKey>,
    threads: usize,
    stop: impl Future<Output = ()>,
) {
    let strain = validator.report.strain.clone();
    let hearing = Hearing::new(validator.genesis().clone(), &gateways, strain.clone());
    if let Some(key) = &key {
        let founders = addresses.iter().flat_map(|it| it.validators.clone());
        let (handle, hearing) = (validator.clone(), hearing.clone());
        tokio::spawn(gateways::find(
            handle,
            key.public(),
            founders.collect(),
            ports.addresses().unwrap_or_default(),
            hearing,
        ));
    }
    let handle = validator.clone();
    let router = router(
        BatchReader::new(validator.clone()),
        validator.clone(),
        addresses,
        key.clone(),
        threads,
    )
    .vouching(key.as_ref(), &gateways, move || gateways::mesh_ms(&handle))
    .noting(strain)
    .hearing(hearing);
    let count_busy = move |reason| validator.count_busy(reason);
    tidemark_http::serve(ports, router, ServerLimits::default(), count_busy, stop).await;
}

fn router(
    reader: Arc<BatchReader>,
    validator: Handle,
    addresses: Option<Addresses>,
    key: Option<SecretKey>,
    threads: usize,
) -> Site {
    let (is_observer, uplink) = (
        validator.report.is_observer(),
        validator.report.metrics.uplink().clone(),
    );
    let validator = Arc::new(validator);
    let intake = (!is_observer).then(|| validator.clone() as _);
    let site = tidemark_api::router(reader, validator, intake, addresses, key.clone(), threads);
    // An observer has no votes to delay, and no peers by which to see a queue.
    match is_observer {
        true => site,
        false => site.sharing(uplink).proving(key.as_ref()),
    }
}

//! Declares a server's Prometheus metrics, and writes them out.

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::family::Family;
pub use prometheus_client::registry::Registry;

/// A family of metrics, with one for each value of a single label.
pub type ByLabel<M> = Family<[(&'static str, String); 1], M>;

/// Declares a struct `Metrics`, with each metric once: its field is its name, and its comment is its help.
/// A last field, after a semicolon, is no metric.
#[macro_export]
macro_rules! declare_metrics {
    ($(#[doc = $help:literal] $name:ident: $kind:ty $(= $new:expr)?,)* $(; $other:ident: $type:ty)?) => {
        pub struct Metrics {
            registry: $crate::metrics::Registry,
            $(#[doc = $help] pub $name: $kind,)*
            $($other: $type,)?
        }

        impl Default for Metrics {
            fn default() -> Self {
                let mut registry = $crate::metrics::Registry::with_prefix("tidemark");
                $(
                    let $name: $kind = $crate::declare_metrics!(@new $($new)?);
                    let help = $help.trim().trim_end_matches('.');
                    registry.register(stringify!($name), help, $name.clone());
                )*
                Self { registry, $($name,)* $($other: Default::default())? }
            }
        }
    };
    (@new) => { Default::default() };
    (@new $new:expr) => { $new };
}

/// All the metrics, in Prometheus's text format.
pub fn render(registry: &Registry) -> String {
    let mut text = String::new();
    encode(&mut text, registry).expect("writing to memory cannot fail");
    to_prometheus_format(&text)
}

/// The library writes OpenMetrics, which `promtool` and many other tools cannot read. For our
/// metrics the formats differ in two ways: OpenMetrics ends with `# EOF`, and it leaves `_total`
/// off a counter's name in the `HELP` and `TYPE` lines.
fn to_prometheus_format(open_metrics: &str) -> String {
    let families = open_metrics
        .trim_end_matches("# EOF\n")
        .split("# HELP ")
        .skip(1);
    let convert = |family: &str| {
        let name = family.split(' ').next().unwrap_or_default();
        let counter = format!("# TYPE {name} counter\n");
        if family.contains(&counter) {
            let rest = family[name.len()..].replacen(
                &counter,
                &format!("# TYPE {name}_total counter\n"),
                1,
            );
            format!("# HELP {name}_total{rest}")
        } else {
            format!("# HELP {family}")
        }
    };
    families.map(convert).collect()
}

/// The metric of a family that has this label.
pub fn labelled<M: Clone>(family: &ByLabel<M>, label: &'static str, value: &str) -> M {
    // The encoder does not escape label values, and validators choose their own names.
    let value = value.replace(
        |c: char| c == '"' || c == '\\' || c == '#' || c.is_control(),
        "_",
    );
    family.get_or_create(&[(label, value)]).clone()
}

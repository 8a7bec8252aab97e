//! Plots a run as SVG files: lag, waits and resources against epochs, with the faults marked.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use plotters::coord::Shift;
use plotters::prelude::*;

use super::meter::EpochUsage;
use super::report::BenchReport;
use crate::audit::Spread;
use crate::record::{RunRecord, SendOutcome};

const PANEL: (u32, u32) = (900, 300);
const COLOURS: [RGBColor; 2] = [RGBColor(0, 114, 178), RGBColor(213, 94, 0)];
const FONT: &str = "sans-serif";
/// Enough points to show a burst inside an epoch, and few enough to read.
const WAIT_POINTS: u64 = 300;

struct Panel {
    title: &'static str,
    lines: Vec<(&'static str, Vec<(f64, f64)>)>,
}

/// What all panels share.
struct Axis {
    epochs: Range<f64>,
    faults: Vec<f64>,
}

pub fn draw(folder: &Path, report: &BenchReport, record: &RunRecord) -> Result<()> {
    let axis = Axis {
        epochs: record.measured.start.0 as f64..record.measured.end.0 as f64,
        faults: record
            .conditions
            .faults
            .iter()
            .map(|f| in_epochs(record, f.at_ms))
            .collect(),
    };
    fs::create_dir_all(folder)?;
    let files = [
        ("lag", vec![lag(report)]),
        ("waits", vec![waits(record)]),
        ("resources", resources(report)),
    ];
    for (name, panels) in files {
        let path = folder.join(name).with_extension("svg");
        let page = SVGBackend::new(&path, (PANEL.0, PANEL.1 * panels.len() as u32));
        let page = page.into_drawing_area();
        page.fill(&WHITE)?;
        for (area, panel) in page.split_evenly((panels.len(), 1)).iter().zip(&panels) {
            panel.draw(area, &axis)?;
        }
        page.present()?;
    }
    Ok(())
}

fn in_epochs(record: &RunRecord, unix_ms: u64) -> f64 {
    let charter = record.genesis.charter();
    unix_ms.saturating_sub(charter.start_ms) as f64 / f64::from(charter.epoch_ms)
}

fn lag(report: &BenchReport) -> Panel {
    let lags = report.figures.lag_by_epoch.iter();
    let points = lags
        .map(|lag| (lag.epoch.0 as f64 + 0.5, lag.lag_ms as f64))
        .collect();
    Panel {
        title: "Lag from cutoff to anchored batch (ms)",
        lines: vec![("lag", points)],
    }
}

/// The waits of clients whose first validator was sound, by when they sent.
fn waits(record: &RunRecord) -> Panel {
    let time = |epoch| record.genesis.start_ms(epoch);
    let step_ms =
        ((time(record.measured.end) - time(record.measured.start)) / WAIT_POINTS).max(500);
    let mut steps = BTreeMap::<u64, Vec<u32>>::new();
    for sent in record
        .sends
        .iter()
        .filter(|sent| !record.conditions.faulty.contains(sent.first))
    {
        if let SendOutcome::Receipt { wait_us, .. } = sent.outcome {
            steps.entry(sent.at_ms / step_ms).or_default().push(wait_us);
        }
    }
    let (mut medians, mut tails) = (Vec::new(), Vec::new());
    for (step, waits) in steps {
        let Some(spread) = Spread::of_micros(waits.into_iter().map(i64::from)) else {
            continue;
        };
        let middle = in_epochs(record, step * step_ms + step_ms / 2);
        medians.push((middle, spread.p50));
        tails.push((middle, spread.p99));
    }
    Panel {
        title: "Wait for a receipt (ms)",
        lines: vec![("median", medians), ("p99", tails)],
    }
}

fn resources(report: &BenchReport) -> Vec<Panel> {
    let panel = |title, value: fn(&EpochUsage) -> f64| {
        let epochs = report.usage.usage_by_epoch.iter();
        let points = epochs
            .map(|usage| (usage.epoch.0 as f64 + 0.5, value(usage)))
            .collect();
        Panel {
            title,
            lines: vec![(title, points)],
        }
    };
    vec![
        panel("Cores, all validators together", |usage| {
            usage.validator_cores
        }),
        panel("Memory of the largest validator (MB)", |usage| usage.rss_mb),
        panel("Disk of the largest validator (MB)", |usage| usage.disk_mb),
        panel("Outbound rate of the busiest validator (MB/s)", |usage| {
            usage.outbound_mb_per_s
        }),
    ]
}

impl Panel {
    fn draw(&self, area: &DrawingArea<SVGBackend<'_>, Shift>, axis: &Axis) -> Result<()> {
        let values = self
            .lines
            .iter()
            .flat_map(|(_, points)| points)
            .map(|&(_, y)| y);
        let top = 1.15 * values.fold(0.1, f64::max);
        let mut chart = ChartBuilder::on(area)
            .caption(self.title, (FONT, 20))
            .margin(15)
            .x_label_area_size(40)
            .y_label_area_size(55)
            .build_cartesian_2d(axis.epochs.clone(), 0.0..top)?;
        chart
            .configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .y_labels(6)
            .x_desc(if axis.faults.is_empty() {
                "epoch"
            } else {
                "epoch (grey: faults and cures)"
            })
            .x_label_formatter(&|x| format!("{}", *x as f32))
            .y_label_formatter(&|y| format!("{}", *y as f32))
            .label_style((FONT, 15))
            .draw()?;

        let marks = axis.faults.iter().filter(|at| axis.epochs.contains(at));
        chart.draw_series(
            marks.map(|&at| PathElement::new([(at, 0.0), (at, top)], BLACK.mix(0.3))),
        )?;
        for ((name, points), colour) in self.lines.iter().zip(COLOURS) {
            let style = colour.stroke_width(2);
            let key = move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style);
            let points = points
                .iter()
                .copied()
                .filter(|(x, _)| axis.epochs.contains(x));
            chart
                .draw_series(LineSeries::new(points, style))?
                .label(*name)
                .legend(key);
        }
        if self.lines.len() > 1 {
            let mut legend = chart.configure_series_labels();
            legend
                .position(SeriesLabelPosition::UpperRight)
                .label_font((FONT, 15));
            legend.background_style(WHITE.mix(0.8)).draw()?;
        }
        Ok(())
    }
}

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs;

use super::*;

fn rows_of(trace: &Trace) -> Vec<Row> {
    trace.rows().unwrap().map(Result::unwrap).collect()
}

fn generated(workload: Workload, epochs: u64, share: f64, seed: u64) -> Trace {
    Trace::generate(workload, workload.spec(25, epochs).scaled(share), seed)
}

fn share(rows: &[Row], counts: impl Fn(&Row) -> bool) -> f64 {
    rows.iter().filter(|row| counts(row)).count() as f64 / rows.len() as f64
}

#[test]
fn quarry_has_the_size_and_the_mix_that_the_contract_states() {
    let mut rows = rows_of(&generated(Workload::Quarry, 2, 1.0, 1));
    assert!(rows.is_sorted_by_key(|row| row.at_ms));
    rows.retain(|row| row.epoch == 0);

    let genuine = rows.iter().filter(|row| row.forged == 0);
    let distinct: HashSet<_> = genuine
        .clone()
        .map(|row| (row.submitter, row.project, row.variant))
        .collect();
    let voters: HashSet<_> = genuine
        .clone()
        .map(|row| (row.submitter, row.project))
        .collect();
    assert!(
        (118_000..123_000).contains(&distinct.len()),
        "{}",
        distinct.len()
    );
    assert!(genuine.count() > distinct.len() + 1_000, "some are retries");
    assert!(distinct.len() > voters.len() + 100, "some conflict");
    assert!((0.045..0.055).contains(&share(&rows, |row| (11_800..12_000).contains(&row.at_ms))));
    assert!(
        (0.005..0.03).contains(&share(&rows, |row| row.at_ms >= 12_000)),
        "some are late"
    );
    assert!((0.002..0.01).contains(&share(&rows, |row| row.forged == 1)));
    assert!(
        share(&rows, |row| row.validator == 0) > 20.0 * share(&rows, |row| row.validator == 24)
    );
    assert!(share(&rows, |row| row.project == 0) > 20.0 * share(&rows, |row| row.project == 99));

    let backers = |variant| {
        distinct
            .iter()
            .filter(|d| (d.1, d.2) == (49, variant))
            .count()
    };
    assert!(
        backers(0) > 50 && backers(0).abs_diff(backers(1)) <= 1,
        "project 49 ties"
    );
}

#[test]
fn burst_sends_half_of_each_epoch_in_one_second_at_a_different_point() {
    let rows = rows_of(&generated(Workload::Burst, 3, 0.1, 1));
    let busiest_second = |epoch| {
        let times: Vec<_> = rows
            .iter()
            .filter(|r| r.epoch == epoch)
            .map(|r| r.at_ms)
            .collect();
        let within = |i: usize| times.partition_point(|&at| at < times[i] + 1_000) - i;
        let first = (0..times.len()).max_by_key(|&i| within(i)).unwrap();
        assert!(within(first) * 2 > times.len());
        times[first] % 12_000 / 100
    };
    assert_eq!(BTreeSet::from([0, 1, 2].map(busiest_second)).len(), 3);
}

#[test]
fn cutoff_sends_a_quarter_of_each_epoch_in_its_last_200_ms() {
    let rows = rows_of(&generated(Workload::Cutoff, 2, 0.2, 1));
    assert!((0.23..0.27).contains(&share(&rows, |row| row.at_ms % 12_000 >= 11_800)));
}

#[test]
fn shares_make_the_load_rise_and_fall_and_the_last_one_holds() {
    let mut trace = generated(Workload::Quarry, 4, 0.1, 1);
    trace.shares = vec![0.25, 1.0, 0.5];
    let rows = rows_of(&trace);
    let sending = |epoch| rows.iter().filter(move |row| row.at_ms / 12_000 == epoch);
    let highest = [0, 1, 2, 3].map(|epoch| sending(epoch).map(|row| row.submitter).max().unwrap());
    assert_eq!(highest, [999, 3_999, 1_999, 1_999]);
}

#[test]
fn in_fanout_each_submitter_keeps_its_own_nine_validators() {
    let mut validators: HashMap<u32, BTreeSet<usize>> = HashMap::new();
    for row in rows_of(&generated(Workload::Fanout, 3, 0.01, 1)) {
        validators
            .entry(row.submitter)
            .or_default()
            .insert(row.validator);
    }
    assert!(validators.values().all(|set| set.len() == 9));
    assert!(validators.values().collect::<BTreeSet<_>>().len() > validators.len() / 2);
}

#[test]
fn the_seed_decides_the_rows() {
    let rows = |seed| rows_of(&generated(Workload::Quarry, 2, 0.01, seed));
    assert_eq!(rows(1), rows(1));
    assert_ne!(rows(1), rows(2));
}

#[test]
fn a_saved_trace_replays_the_same_rows_and_can_be_cut_short() {
    let folder = tempfile::tempdir().unwrap();
    let trace = generated(Workload::Quarry, 3, 0.01, 1);
    trace.save(folder.path()).unwrap();
    let text = fs::read_to_string(folder.path().join("trace.csv")).unwrap();
    assert!(text.starts_with("at_ms,submitter,project,epoch,variant,validator,forged\n"));

    let mut opened = Trace::open(folder.path()).unwrap();
    assert_eq!(opened.spec, trace.spec);
    assert_eq!(rows_of(&opened), rows_of(&trace));
    opened.spec.epochs = 2;
    assert_eq!(
        rows_of(&opened),
        rows_of(&generated(Workload::Quarry, 2, 0.01, 1))
    );
}

fn written_by_hand(rows: &str) -> (tempfile::TempDir, Trace) {
    let folder = tempfile::tempdir().unwrap();
    let spec = r#"{"name": "mine", "validators": 4, "submitters": 2, "projects": 1, "epochs": 1,
        "epoch_ms": 500, "seed": 7, "faults": [
        {"at_ms": 9, "action": "heal", "validators": []},
        {"at_ms": 5, "action": "partition", "sides": [[0], [1, 2, 3]]}]}"#;
    fs::write(folder.path().join("workload.json"), spec).unwrap();
    let header = "at_ms,submitter,project,epoch,variant,validator,forged\r\n";
    fs::write(folder.path().join("trace.csv"), format!("{header}{rows}")).unwrap();
    let trace = Trace::open(folder.path()).unwrap();
    (folder, trace)
}

#[test]
fn a_trace_may_have_extra_fields_earlier_epochs_and_stragglers() {
    let (_folder, trace) = written_by_hand("0, 1, 0, -1, 0, 3, 0\r\n900,0,0,7,0,0,1\r\n");
    let actions: Vec<_> = trace
        .spec
        .faults
        .iter()
        .map(|fault| fault.action.clone())
        .collect();
    assert_eq!(
        actions,
        [
            Action::Partition {
                sides: vec![vec![0], vec![1, 2, 3]]
            },
            Action::Heal
        ]
    );
    assert_eq!(
        rows_of(&trace)
            .iter()
            .map(|row| row.epoch)
            .collect::<Vec<_>>(),
        [-1, 7]
    );
}

#[test]
fn a_row_out_of_order_is_reported_with_its_line() {
    let (_folder, trace) = written_by_hand("5,0,0,0,0,0,0\n4,0,0,0,0,0,0\n");
    let error = trace.rows().unwrap().find_map(Result::err).unwrap();
    assert!(error.to_string().starts_with("line 3 of"), "{error}");
}

#[test]
fn a_trace_is_the_same_however_an_editor_or_a_spreadsheet_saved_it() {
    let trace = generated(Workload::Quarry, 1, 0.001, 1);
    let utf16 = |text: &str| {
        let marked = format!("\u{feff}{text}");
        marked.encode_utf16().flat_map(u16::to_le_bytes).collect()
    };
    let rearranged = |text: &str| {
        let reversed = |line: &str| Vec::from_iter(line.rsplit(',')).join(",") + ",,\n,,,\n";
        let text: String = text.lines().map(reversed).collect();
        text.to_uppercase().into()
    };
    let check = |files: &[&str], save: fn(&str) -> Vec<u8>| {
        let folder = tempfile::tempdir().unwrap();
        trace.save(folder.path()).unwrap();
        for file in files.iter().map(|name| folder.path().join(name)) {
            fs::write(&file, save(&fs::read_to_string(&file).unwrap())).unwrap();
        }
        let opened = Trace::open(folder.path()).unwrap();
        assert_eq!(opened.spec, trace.spec);
        assert_eq!(rows_of(&opened), rows_of(&trace));
    };
    let both = ["trace.csv", "workload.json"];
    check(&both, |text| format!("\u{feff}{text}").into());
    check(&both, |text| text.replace('\n', "\r").into());
    check(&both, utf16);
    check(&["trace.csv"], rearranged);
}

#[test]
fn a_trace_that_cannot_be_read_is_refused_with_the_cause() {
    let (folder, _) = written_by_hand("");
    let header = "at_ms,submitter,project,epoch,variant,validator,forged";
    for (text, cause) in [
        (String::new(), "is empty"),
        (header.replace(',', ";"), "semicolons"),
        ("0,0,0,0,0,0,1".into(), "two columns"),
        (header.replace("variant", "hash"), "no column variant"),
        (
            format!("{header}\n1E+05,0,0,0,0,0,0"),
            "\"1E+05\" for at_ms",
        ),
        (format!("{header}\n1,000,0,0,0,0,0,0"), "comma in a number"),
    ] {
        fs::write(folder.path().join("trace.csv"), text).unwrap();
        let error = format!("{:#}", Trace::open(folder.path()).unwrap_err());
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn a_wave_has_its_shape_and_a_crest_of_its_own_in_each_epoch() {
    let trace = generated(Workload::Wave, 10, 0.1, 1);
    let (rows, crests_ms) = (rows_of(&trace), trace.crests_ms(10).unwrap());
    let assignments = trace.assignments().unwrap().unwrap();
    assert!(rows.iter().all(|row| {
        assignments[row.submitter as usize]
            .iter()
            .any(|it| it.0 == row.project)
    }));

    let mut claims = Vec::new();
    for (epoch, &crest_ms) in (0..).zip(&crests_ms) {
        let mut seen = HashSet::new();
        let mut votes = rows.clone();
        votes.retain(|it| {
            (it.epoch, it.forged) == (epoch, 0) && seen.insert((it.submitter, it.project))
        });
        let start_ms = votes[0].at_ms;
        assert!((1_000..5_010).contains(&(start_ms % 12_000)));
        assert!((0.57..0.63).contains(&share(&votes, |it| it.at_ms < start_ms + 1_000)));
        assert!((2_900..3_000).contains(&(votes.last().unwrap().at_ms - start_ms)));
        assert!(crest_ms.abs_diff(start_ms + 500) <= 50);
        claims.push(votes.len());
    }
    let percents = Vec::from_iter(
        claims
            .iter()
            .map(|it| (100 * it + claims[0] / 2) / claims[0]),
    );
    assert_eq!(percents, [100, 100, 100, 100, 140].repeat(2));
    assert!(BTreeSet::from_iter(crests_ms.iter().map(|it| it % 12_000)).len() > 5);
}

#[test]
fn a_saved_wave_has_the_same_crests() {
    let (folder, trace) = (
        tempfile::tempdir().unwrap(),
        generated(Workload::Wave, 3, 0.01, 1),
    );
    trace.save(folder.path()).unwrap();
    let opened = Trace::open(folder.path()).unwrap();
    assert_eq!(opened.crests_ms(3).unwrap(), trace.crests_ms(3).unwrap());
}

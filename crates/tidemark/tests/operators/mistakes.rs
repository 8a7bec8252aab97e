//! An operator's slips, and settings that must go on working when the committee has changed.

use std::fs;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use crate::committee::{hold_ceremony, prepare_newcomer, share_the_directory};
use crate::desk::{Desk, error_of, eventually};
use crate::key_folder::{pass_round, put_in_force};
use crate::network::{Network, get, terminate};

#[test]
fn a_misspelt_log_level_is_refused() {
    let network = Network::introduced();
    for filter in ["warning", "info,", "inf,tidemark_node=debug"] {
        let line = format!("validator --log {filter}");
        let output = network.operators[0].attempt(&line);
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(error.contains("is not a level"), "{line}: {error}");
    }
}

#[test]
fn an_empty_log_filter_means_the_default() {
    let network = Network::founded();
    let ash = &network.operators[0];
    let _ash = network.spawn(ash, "validator --log=");
    eventually("it logs", || network.log(ash).contains("INFO"));
}

#[test]
fn a_log_filter_that_names_only_modules_leaves_the_warnings_on() {
    let network = Network::founded();
    let ash = &network.operators[0];
    let _ash = network.spawn(ash, "validator --data-dir new --log tidemrak=debug");
    eventually("it warns", || network.log(ash).contains("WARN"));
}

#[test]
fn a_setting_below_the_peers_is_not_taken_for_a_peer() {
    let network = Network::founded();
    let ash = &network.operators[0];
    for (setting, value) in [
        ("data_dir", "big-disk"),
        ("anchor", "http://127.0.0.1:1"),
        ("api_listen", "127.0.0.1:1"),
    ] {
        let usual = ash.read("validator.toml");
        let wrong = format!("newcomer = true\n{usual}{setting} = '{value}'\n");
        ash.write("wrong.toml", wrong);
        let error = error_of(&mut ash.command("init --config wrong.toml"));
        assert!(error.contains("above `[peers]`"), "{setting}: {error}");
    }
}

/// Has the next committee sign the outsider's `1.json`, which gives this peer address for fir.
fn sign_for_a_newcomer(network: &Network, next: [&Desk; 4], peer: SocketAddr) {
    let (outsider, api) = (&network.outsider, network.ports.api(4));
    hold_ceremony(&next);
    outsider.run(&format!(
        "amend draft 1.json --ceremony ../ash/next --address fir={peer},http://{api}"
    ));
    for desk in next {
        desk.write("1.json", outsider.read("1.json"));
        eventually("it has signed", || {
            let output = desk.attempt("amend sign 1.json --ceremony next");
            output.status.success()
        });
        outsider.write("1.json", desk.read("1.json"));
    }
}

fn await_the_second_era(desk: &Desk) {
    eventually("it knows that the first era is over", || {
        !desk.files_named("ended-before-1").is_empty()
    });
}

#[test]
fn settings_that_list_the_present_committee_work_on_a_new_disk_too() {
    let network = Network::founded();
    share_the_directory(&network);
    let ([ash, birch, cedar, _], outsider) = (&network.operators, &network.outsider);
    let (mut processes, fir) = (network.start(), &prepare_newcomer(&network));
    processes.push(network.spawn(fir, "validator"));

    let ports = &network.ports;
    sign_for_a_newcomer(&network, [ash, birch, cedar, fir], ports.peer(4));
    outsider.run("amend submit 1.json");
    await_the_second_era(ash);

    terminate(&mut processes[1]);
    let line = |name, seat| format!("{name} = 'localhost:{}'", ports.peer(seat).port());
    let settings = ash.read("validator.toml");
    ash.write(
        "validator.toml",
        settings.replace(&line("elm", 3), &line("fir", 4)),
    );
    fs::remove_dir_all(ash.folder.join("data")).unwrap();
    let mut restarted = network.spawn(ash, "validator");
    eventually("ash is ready again", || {
        assert!(restarted.ended().is_none(), "{}", network.log(ash));
        get(ports.api(0), "/readyz").is_some()
    });
}

#[test]
fn a_founder_that_moves_by_an_amendment_is_found_although_the_peers_list_its_old_address() {
    let network = Network::founded();
    share_the_directory(&network);
    let (mut processes, outsider, ports) = (network.start(), &network.outsider, &network.ports);
    // The last validator calls nobody, so the others must find it.
    let mover = network.in_genesis_order()[3];
    let mut operators = network.operators.iter();
    let seat = operators.position(|it| it.name == mover.name).unwrap();
    let address = format!(
        "{}={},http://{}",
        mover.name,
        ports.peer(4),
        ports.api(seat)
    );
    outsider.run(&format!("amend draft 1.json --address {address}"));
    pass_round(&network, &network.operators, "amend sign 1.json");
    put_in_force(&network, "");

    terminate(&mut processes[1 + seat]);
    let _moved = network.spawn(mover, &format!("validator --peer-listen {}", ports.peer(4)));
    eventually("it is ready at its new address", || {
        get(ports.api(seat), "/readyz").is_some()
    });
}

#[test]
fn a_newcomer_whose_address_is_wrong_is_refused_or_found() {
    let network = Network::founded();
    share_the_directory(&network);
    let ([ash, birch, cedar, _], outsider) = (&network.operators, &network.outsider);
    let (mut processes, fir) = (network.start(), &prepare_newcomer(&network));
    // The validator with the highest key calls nobody.
    let highest = outsider.json("genesis")["validators"][3]["key"].clone();
    loop {
        fs::remove_file(fir.folder.join("validator.key")).unwrap();
        if fir.json("keygen validator.key")["hex"].as_str() > highest.as_str() {
            break;
        }
    }
    fs::remove_dir_all(fir.folder.join("data")).unwrap();
    fir.run("init");
    processes.push(network.spawn(fir, "validator"));

    let ports = &network.ports;
    sign_for_a_newcomer(&network, [ash, birch, cedar, fir], ports.peer(5));
    outsider.run("amend submit 1.json");
    await_the_second_era(ash);
    std::thread::sleep(Duration::from_secs(8));
    assert!(
        get(ports.api(4), "/readyz").is_some(),
        "a newcomer that nobody can call was put in office"
    );
}

/// Their peers would know that one such disk is not new, but here no peer remembers.
#[test]
fn init_does_not_pass_off_lost_disks_as_new_ones() {
    // No batch is final yet, so nothing else shows that the keys have been used.
    let network = Network::founded_for(SystemTime::now() + Duration::from_secs(5));
    let mut processes = network.start();
    eventually("it has a receipt", || {
        let line = "submit --block-time NOW --key 0.key --project 1 --file 0.key";
        network.outsider.attempt(line).status.success()
    });
    processes.truncate(1);
    for desk in &network.operators {
        fs::remove_dir_all(desk.folder.join("data")).unwrap();
        desk.run("init");
    }
    processes.extend(
        network
            .operators
            .iter()
            .map(|it| network.spawn(it, "validator")),
    );
    let has = |seat, state| {
        get(network.ports.api(seat), "/v1/status").is_some_and(|it| it.contains(state))
    };
    eventually("it knows that its disk is lost", || {
        assert!(
            (0..4).all(|seat| !has(seat, r#""ready""#)),
            "it votes again"
        );
        (0..4).any(|seat| has(seat, r#""recovering""#))
    });
}

#[test]
fn operators_who_forgot_init_can_all_begin_again() {
    let network = Network::founded();
    let wipe = |desk: &Desk| fs::remove_dir_all(desk.folder.join("data")).unwrap();
    network.operators[..2].iter().for_each(wipe);
    let mut processes = vec![network.spawn(&network.outsider, "anchor")];
    processes.extend(
        network
            .operators
            .iter()
            .map(|it| network.spawn(it, "validator")),
    );
    eventually("they have made their folders", || {
        (0..4).all(|seat| get(network.ports.api(seat), "/v1/status").is_some())
    });
    std::thread::sleep(Duration::from_secs(5));
    drop(processes);
    network.operators.iter().for_each(wipe);
    network.everyone("init");
    network.start();
}

#[test]
fn keygen_can_be_run_again_after_it_was_killed_before_it_wrote() {
    let root = tempfile::tempdir().unwrap();
    let desk = Desk::new(root.path(), "ash");
    desk.write("my.key", "");
    desk.run("keygen my.key");
    desk.refuses("keygen my.key", "already holds another secret");
}

#[test]
fn signing_a_rescue_overwrites_no_file_but_an_earlier_signature() {
    let network = Network::founded();
    let (ash, mut servers) = (&network.operators[0], network.start());
    let sign = |file| format!("rescue sign {file} --accept-the-risk");
    let too_soon = error_of(&mut ash.command(&sign("ash.json")));
    eventually("a batch is anchored", || {
        get(network.ports.anchor(), "/v1/batches/0").is_some()
    });
    for validator in &mut servers[1..] {
        terminate(validator);
    }
    for file in ["validator.key", "coin.share", "genesis.json"] {
        ash.refuses(&sign(file), "would be overwritten");
    }
    assert!(too_soon.contains("stop that first"), "{too_soon}");
    ash.run(&sign("ash.json"));
    ash.run(&sign("ash.json"));
}

#[test]
fn status_says_what_to_read_once_too_many_disks_are_lost() {
    let network = Network::founded();
    let mut servers = Vec::new();
    for (seat, desk) in network.operators[..2].iter().enumerate() {
        fs::remove_dir_all(desk.folder.join("data")).unwrap();
        servers.push(network.spawn(desk, "validator"));
        let mut table = String::new();
        eventually("it is recovering", || {
            table = String::from_utf8(network.outsider.attempt("status").stdout).unwrap();
            table.matches("  recovering").count() == seat + 1
        });
        assert_eq!(table.contains("see \"Rescue\""), seat == 1, "{table}");
    }
}

#[test]
fn a_variable_that_says_false_overrides_the_settings_file() {
    let network = Network::founded();
    let (mut processes, ash) = (network.start(), &network.operators[0]);
    terminate(&mut processes[1]);
    let settings = format!("keep_program = true\n{}", ash.read("validator.toml"));
    ash.write("validator.toml", settings);
    let start = |line| {
        let (mut command, log) = (ash.service(line), ash.folder.with_extension("log"));
        command.env("TIDEMARK_KEEP_PROGRAM", "false");
        network.tether.spawn(&mut command, &log).unwrap()
    };
    let keeps_program = || ash.folder.join("data/programs").exists();

    let mut overridden = start("validator");
    eventually("ash is ready", || {
        get(network.ports.api(0), "/readyz").is_some()
    });
    terminate(&mut overridden);
    assert!(!keeps_program());

    let _with_the_flag = start("validator --keep-program");
    eventually("ash keeps its program", keeps_program);
}

#[test]
fn cancelling_an_upgrade_deletes_nothing_in_a_folder_that_is_not_the_validators() {
    let network = Network::founded();
    let ash = &network.operators[0];
    fs::create_dir_all(ash.folder.join("other/programs")).unwrap();
    ash.write("other/programs/mine", "precious");
    error_of(&mut ash.command("upgrade --cancel --data-dir other"));
    assert_eq!(ash.read("other/programs/mine"), "precious");
    ash.run("upgrade --cancel --data-dir new");
}

//! What an era leaves behind: its batches can still be read, and its shares cannot.

use crate::committee::{prepare_newcomer, share_the_directory};
use crate::desk::{error_of, eventually};
use crate::key_folder::{SIGN, draft_a_new_coin, draft_for_a_newcomer, pass_round, put_in_force};
use crate::network::{Network, get, terminate};

#[test]
fn an_observer_serves_a_leavers_folder_but_never_takes_a_sitting_validators() {
    let network = Network::founded();
    share_the_directory(&network);
    let ([ash, birch, cedar, elm], ports) = (&network.operators, &network.ports);
    let (mut processes, fir) = (network.start(), &prepare_newcomer(&network));
    let newcomer = draft_for_a_newcomer(&network, fir);
    eventually("fir answers", || get(ports.api(4), "/v1/status").is_some());
    pass_round(&network, [ash, birch, cedar, fir], SIGN);
    put_in_force(&network, "");
    let first = &network.outsider.json("amend submit 1.json")["in_force"];
    eventually("elm has a batch of its successors", || {
        get(ports.api(3), &format!("/v1/batches/{first}")).is_some()
    });
    let entries = || get(ports.api(3), "/v1/batches/0/entries");
    eventually("elm serves the first entries", || entries().is_some());
    terminate(&mut processes[4]);
    drop((processes, newcomer));

    let observe = format!("observer --data-dir data --api-listen {}", ports.api(3));
    assert!(error_of(&mut ash.command(&observe)).contains("belongs to another key"));
    // This one knows of the handover, but not that it has happened.
    std::fs::create_dir(elm.folder.join("early")).unwrap();
    for file in std::fs::read_dir(elm.folder.join("data")).unwrap() {
        let name = file.unwrap().file_name().into_string().unwrap();
        if name == "LABEL" || name.starts_with("handovers") {
            let [from, to] = ["data", "early"].map(|it| elm.folder.join(it).join(&name));
            std::fs::copy(from, to).unwrap();
        }
    }
    let mut early = network.spawn(elm, &observe.replace(" data ", " early "));
    eventually("it is refused too", || early.ended().is_some());
    assert!(network.log(elm).contains("belongs to another key"));

    let mut observer = network.spawn(elm, &observe);
    eventually("the observer serves them", || {
        assert!(observer.ended().is_none(), "{}", network.log(elm));
        entries().is_some()
    });
    terminate(&mut observer);
    assert!(error_of(&mut elm.command("validator")).contains("belongs to another key"));
}

#[test]
fn an_observer_serves_the_folder_of_a_validator_that_was_replaced_because_its_key_was_lost() {
    let network = Network::founded();
    share_the_directory(&network);
    let ([ash, birch, cedar, elm], ports) = (&network.operators, &network.ports);
    let (mut processes, fir) = (network.start(), &prepare_newcomer(&network));
    let entries = || get(ports.api(3), "/v1/batches/0/entries");
    eventually("elm serves the first entries", || entries().is_some());
    terminate(&mut processes[4]);
    std::fs::remove_file(elm.folder.join("validator.key")).unwrap();
    let observe = format!("observer --data-dir data --api-listen {}", ports.api(3));
    assert!(error_of(&mut elm.command(&observe)).contains("belongs to another key"));

    let _newcomer = draft_for_a_newcomer(&network, fir);
    eventually("fir answers", || get(ports.api(4), "/v1/status").is_some());
    pass_round(&network, [ash, birch, cedar, fir], SIGN);
    put_in_force(&network, "");
    let mut observer = network.spawn(elm, &observe);
    eventually("the observer serves them", || {
        assert!(observer.ended().is_none(), "{}", network.log(elm));
        entries().is_some()
    });
}

#[test]
fn a_retired_share_is_erased_although_it_lies_behind_a_link() {
    let network = Network::founded();
    share_the_directory(&network);
    let ash = &network.operators[0];
    let (link, real) = (
        ash.folder.join("coin.share"),
        ash.folder.with_extension("secret"),
    );
    std::fs::rename(&link, &real).unwrap();
    std::os::unix::fs::symlink(&real, &link).unwrap();
    let _processes = network.start();
    draft_a_new_coin(&network);
    pass_round(&network, &network.operators, SIGN);
    put_in_force(&network, "");
    eventually("the link is gone", || !link.is_symlink());
    assert!(!real.exists());
}

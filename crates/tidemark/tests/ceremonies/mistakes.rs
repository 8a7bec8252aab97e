//! What a ceremony's commands tell an operator who has never held one.

use std::os::unix::fs::MetadataExt;
use std::process::Command;

use tidemark_types::Hash;

use crate::company::{Company, printed, succeeds, take_a_turn};

#[test]
fn the_list_of_submitters_can_be_checked_with_sha256sum() {
    let company = Company::propose(4, "");
    let list = company.proposer.run("keygen --show submitter.key");
    let shown = company.proposer.run("ceremony show mail");
    let words = format!("has the SHA-256 {}", Hash::of(list.as_bytes()));
    assert!(shown.contains(&words), "{shown}");
}

#[test]
fn an_operator_who_cannot_find_the_mailbox_or_the_command_is_shown_the_way() {
    let company = Company::propose(4, "");
    let desk = &company.operators[0];
    desk.refuses(&company.join(), "another operator's ceremony folder");
    desk.refuses(
        &format!("ceremony show {}", company.mailbox()),
        "neither a folder nor an http",
    );
    desk.refuses(
        "ceremony deal --dir ../proposer/mail",
        "give it to `tidemark ceremony join`",
    );
}

#[test]
fn the_keys_owner_can_go_on_with_a_ceremony_that_root_began() {
    let company = Company::propose(4, "");
    let (desk, _mailbox) = (&company.operators[0], company.start_mailbox("mail"));
    desk.give_to_a_user_of_its_own();
    take_a_turn(desk, &company.join());
    let owner = |name: &str| desk.folder.join(name).metadata().unwrap().uid();
    let letters = format!("ceremony-{:.8}", company.proposal);
    assert_eq!(owner(&letters), owner("validator.key"));
}

#[test]
fn the_keys_owner_can_read_the_settings_that_root_wrote_under_a_strict_umask() {
    let company = Company::propose(4, "");
    let (desk, _mailbox) = (&company.operators[0], company.start_mailbox("mail"));
    desk.give_to_a_user_of_its_own();
    let others = company.operators[1..].iter();
    let _joins = Vec::from_iter(others.map(|it| company.spawn(it, &company.join())));
    let join = desk.command(&company.join());
    let joined = Command::new("sh")
        .args(["-c", r#"umask 077; exec "$0" "$@""#])
        .arg(join.get_program())
        .args(join.get_args())
        .current_dir(&desk.folder)
        .output()
        .unwrap();
    assert!(joined.status.success(), "{joined:?}");
    let init = desk.service("init").output().unwrap();
    assert!(init.status.success(), "{init:?}");
}

#[test]
fn a_founder_with_an_https_url_is_told_where_to_serve_tls() {
    let company = Company::propose(4, "");
    let (operators, proposer) = (&company.operators, &company.proposer);
    for (seat, url) in ["https://localhost:8443", "https://localhost"]
        .iter()
        .enumerate()
    {
        let (desk, peer) = (&operators[seat], company.ports.peer(seat));
        let (name, file) = (desk.name, format!("{}.enrolment", desk.name));
        desk.run(&format!(
            "ceremony enrol --name {name} --peer {peer} --api {url}"
        ));
        proposer.write(&file, desk.read(&file));
    }
    let proposed = proposer.json(&format!(
        "ceremony propose {} --dir again --anchor http://{} --submitters submitters.txt \
         --projects 1 --start 2027-01-01T00:00:00Z --allow-past-start",
        proposer.files_named(".enrolment").join(" "),
        company.ports.anchor(),
    ));
    let join = company
        .join()
        .replace(&company.proposal, proposed["proposal"].as_str().unwrap());
    let _mailbox = company.start_mailbox("again");
    for (desk, mut process) in
        Vec::from_iter(operators.iter().map(|it| (it, company.spawn(it, &join))))
    {
        succeeds(desk, &mut process);
    }
    assert!(printed(&operators[0]).contains("listen = \"127.0.0.1:8443\""));
    assert!(printed(&operators[1]).contains("listen = \"127.0.0.1:443\""));
    assert!(!printed(&operators[2]).contains("[tls]"));
}

"""The status page, in Chromium, against a running mesh."""

import json
import os
import re
import signal
from collections.abc import Iterator

import pytest
from playwright.sync_api import Browser, Locator, Page, expect, sync_playwright

from conftest import Devnet

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=os.environ["CHROMIUM"])


@pytest.fixture
def page(browser: Browser, devnet: Devnet) -> Iterator[Page]:
    """The first validator's page. A test fails if the script throws, or calls another host."""
    page, url = browser.new_page(), devnet.validators[0]
    errors: list[object] = []
    requested: list[str] = []
    logged: list[str] = []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("request", lambda request: requested.append(request.url))
    page.on("console", lambda line: logged.append(line.text))
    page.goto(url)
    expect(page.locator("#state")).to_have_text("ready")
    yield page
    page.unroute_all(behavior="ignoreErrors")
    page.close()
    assert not errors
    assert not [other for other in requested if not other.startswith(url)]
    assert not [line for line in logged if "Content Security Policy" in line]


def look_up(page: Page, **fields: object) -> Locator:
    for name in ["project", "epoch", "submitter", "hash"]:
        page.fill(f"input[name={name}]", str(fields.get(name, "")))
    page.get_by_role("button", name="Look up").click()
    return page.locator("#answer")


def test_new_epochs_appear_with_their_lag_plotted(page: Page, devnet: Devnet) -> None:
    epoch = devnet.get("/v1/status")["next"]
    bar = page.get_by_role("button", name=f"Epoch {epoch}: ")
    expect(bar).to_be_visible()
    lag = next(e["lag_ms"] for e in devnet.get("/v1/status")["recent"] if e["epoch"] == epoch)
    expect(bar).to_have_attribute("title", re.compile(rf": {lag} ms$" if lag < 1000 else r"\d s$"))


def test_choosing_an_epoch_shows_its_results_page_by_page(page: Page, devnet: Devnet) -> None:
    epoch = devnet.busy_epoch()
    results = devnet.get(f"/v1/batches/{epoch}")["results"]
    page.get_by_role("button", name=f"Epoch {epoch}: ").click()
    expect(page.locator("#batch-title")).to_have_text(f"Results of epoch {epoch}")

    projects = page.locator("#results td:first-child")
    expect(projects).to_have_text([str(result["project"]) for result in results[:6]])
    page.get_by_role("button", name="Next results").click()
    expect(projects).to_have_text([str(result["project"]) for result in results[6:12]])
    page.get_by_label("no consensus only").check()
    expect(page.locator("#results code")).to_have_count(0)


def test_a_project_and_a_submission_can_be_looked_up(page: Page, devnet: Devnet) -> None:
    epoch = devnet.busy_epoch()
    result = next(r for r in devnet.get(f"/v1/batches/{epoch}")["results"] if r["hash"])
    entries = devnet.get(f"/v1/batches/{epoch}/entries")["entries"]
    claim = next(
        e["claim"]
        for e in entries
        if e["listing"] == "counted" and e["claim"]["hash"] == result["hash"]
    )

    expect(look_up(page, project=result["project"], epoch=epoch)).to_contain_text(result["hash"])
    expect(look_up(page, **claim).locator(".pill")).to_have_text("backed")
    expect(look_up(page, **{**claim, "epoch": 10**9}).locator(".pill")).to_have_text("pending")
    expect(look_up(page, **{**claim, "hash": "nonsense"})).to_contain_text("malformed")
    name = f"project-{result['project']}"
    expect(look_up(page, project=name, epoch=epoch)).to_contain_text(result["hash"])
    expect(look_up(page, project=10**9)).to_contain_text("no such project")


def test_a_lookup_shows_only_what_is_proved_and_says_what_it_trusts(
    page: Page, devnet: Devnet
) -> None:
    epoch, false = devnet.busy_epoch(), "f" * 64
    result = next(r for r in devnet.get(f"/v1/batches/{epoch}")["results"] if r["hash"])
    path = f"/v1/batches/{epoch}/results/{result['project']}"
    asked = {"project": result["project"], "epoch": epoch}
    genesis = devnet.get("/v1/status")["genesis"]
    expect(look_up(page, **asked)).to_contain_text(re.compile(f"Verified.*trusts.*{genesis}"))

    forged = json.dumps(devnet.get(path)).replace(result["hash"], false)
    page.route(f"**{path}", lambda route: route.fulfill(body=forged))
    expect(look_up(page, **asked)).to_contain_text("the proof is not in the batch")

    unproved = {"fate": "backed", "held": False, "proofs": []}
    page.route("**/v1/submissions/**", lambda route: route.fulfill(json=unproved))
    answer = look_up(page, **asked, submitter=0, hash=false)
    expect(answer).to_contain_text(re.compile("^pending.*only the validator.s word"))


def test_the_legend_explains_each_kind_of_square(page: Page) -> None:
    for kind, meaning in ("counted", "used its digest"), ("missed", "it did not"):
        expect(page.locator(f"#legend span:has(i.{kind})")).to_contain_text(meaning)
        expect(page.locator(f"#legend i.{kind}")).to_be_visible()


@pytest.mark.parametrize("width", [320, 390, 768, 1280])
def test_nothing_spills_sideways(page: Page, width: int) -> None:
    page.set_viewport_size({"width": width, "height": 800})
    expect(page.locator("#results code").first).to_be_visible()
    spills = "all => all.filter(box => box.scrollWidth > box.clientWidth).map(box => box.innerText)"
    assert page.locator("html, section").evaluate_all(spills) == []


def test_evidence_names_the_validator_and_a_name_is_never_markup(
    page: Page, devnet: Devnet
) -> None:
    """This mesh has no liar, so its answers are altered on their way to the page."""
    status, name = devnet.get("/v1/status"), "<b>mallory</b>"
    status["peers"][0]["name"] = name
    fork = {"header": {"lane": status["peers"][0]["validator"], "epoch": 3, "height": 5}}
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    page.route(
        "**/v1/evidence", lambda route: route.fulfill(json=[{"first": fork, "second": fork}])
    )
    expect(page.locator("#evidence")).to_contain_text(
        f"{name} signed two parcels at height 5 of epoch 3"
    )
    expect(page.locator("b")).to_have_count(0)


def test_a_leaver_counts_no_peers_and_a_log_that_takes_nothing_is_named(
    page: Page, devnet: Devnet
) -> None:
    status = devnet.get("/v1/status") | {"state": "observing", "validator": None, "peers": []}
    status |= {"next": status["next"] + 3, "anchor_next": status["next"]}
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    expect(page.locator("#tiles")).to_contain_text("it has no seat")
    expect(page.locator("#tiles")).not_to_contain_text("0 of 0")
    expect(page.locator("#tiles")).to_contain_text("the anchor log is down")


def test_evidence_of_an_earlier_era_accuses_nobody_who_has_that_number_now(
    page: Page, devnet: Devnet
) -> None:
    status = devnet.get("/v1/status") | {"era": 1, "era_from": 4}
    lane = status["peers"][0]["validator"]
    fork = {"header": {"lane": lane, "epoch": 3, "height": 5}}
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    page.route(
        "**/v1/evidence", lambda route: route.fulfill(json=[{"first": fork, "second": fork}])
    )
    expect(page.locator("#evidence")).to_contain_text(f"Number {lane} of an earlier committee")


def test_a_rescue_takes_back_the_chosen_batch_and_the_answer(page: Page, devnet: Devnet) -> None:
    """This mesh is not rescued, so its answers are altered on their way to the page."""
    epoch = devnet.busy_epoch()
    batch = devnet.get(f"/v1/batches/{epoch}")
    page.get_by_role("button", name=f"Epoch {epoch}: ").click()
    expect(page.locator("#batch-note")).to_contain_text(batch["hash"][:12])
    expect(look_up(page, project=0, epoch=epoch)).to_contain_text("Verified")

    gap = batch | {"hash": "f" * 64, "results": []}
    status = devnet.get("/v1/status") | {"era": 1, "era_from": epoch}
    page.route(f"**/v1/batches/{epoch}", lambda route: route.fulfill(json=gap))
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    expect(page.locator("#batch-note")).to_contain_text("f" * 12)
    expect(page.locator("#results")).to_have_text("None.")
    expect(page.locator("#answer")).to_contain_text("Look it up again")


def test_the_page_works_at_a_url_with_a_password(browser: Browser, devnet: Devnet) -> None:
    with browser.new_page() as page:
        page.goto(devnet.validators[0].replace("://", "://reader:secret@"))
        expect(page.locator("#state")).to_have_text("ready")
        expect(look_up(page, project=0)).to_contain_text("Verified")


def test_the_page_says_when_its_validator_stops_answering_and_when_it_is_back(page: Page) -> None:
    page.context.set_offline(True)
    expect(page.get_by_role("alert")).to_contain_text("not answering")
    page.context.set_offline(False)
    expect(page.locator("#state")).to_have_text("ready")


def test_a_paused_peer_shows_as_unreachable_and_its_digests_as_missed(
    page: Page, devnet: Devnet
) -> None:
    name = devnet.get("/v1/genesis")["validators"][-1]["name"]
    row = page.locator("#validators li", has_text=name)
    os.kill(devnet.last_process, signal.SIGSTOP)
    try:
        expect(row).to_contain_text("unreachable")
        expect(row.locator("i").last).to_have_class("missed")
        expect(page.locator("#tiles")).to_contain_text("3 of 4")
    finally:
        os.kill(devnet.last_process, signal.SIGCONT)
    expect(row.locator("i").last).to_have_class("counted")

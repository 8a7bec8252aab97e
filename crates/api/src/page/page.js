// Draws the status page from the public API. All text goes in as text, never as markup.

const REFRESH_MS = 2000;
const CHART_EPOCHS = 40;
const DIGEST_EPOCHS = 20;
const TABLE_ROWS = 6;
const AT_ONCE = { wait: false };
// The page's own address may hold a password, which `fetch` refuses.
const SERVER = location.origin + location.pathname;

const STATES = {
  ready: ["good", ""],
  voting: ["warn", "This validator votes and gives receipts, and is still completing its history."],
  starting: ["warn", "This validator is asking a quorum whether its disk is up to date."],
  behind: ["warn", "This validator is fetching batches that its peers already have."],
  recovering: ["warn", "This validator’s disk was empty, old or damaged. It does not vote yet."],
  no_quorum: ["bad", "This validator cannot reach a quorum, so it gives no receipts."],
  observing: ["warn", "This validator is not in the committee. It only follows the batches."],
  benched: ["bad", "This validator is in the committee, but lacks its coin share or needs a newer program. Its log says which."],
  barred: ["bad", "This validator votes, but gives no receipts, because its lane has forked."],
  early: ["bad", "This validator’s clock shows an epoch that is final already, so it gives no receipts yet."],
  unreachable: ["bad", "This validator is not answering. What is shown may be out of date."],
};

const FATES = {
  backed: ["good", "It counted, and its hash is the project’s result."],
  outvoted: ["warn", "It counted, and another hash won the majority."],
  no_consensus: ["warn", "It counted, but its project has no hash. Look up the project to see whether one was withheld."],
  late: ["warn", "It is listed in a later batch than its own, and changed no result."],
  conflict: ["bad", "Its submitter also signed another hash, so it backed neither."],
  pending: ["", "No batch lists it yet, but one still may."],
  redeemable: ["warn", "It did not count. Because of a rescue, a later batch may yet list it as late."],
  absent: ["bad", "No batch lists it, and none ever will."],
  unknown: ["", "This validator lacks the batches that would tell. Ask another."],
};

// What is shown. `chosen` is the epoch that the reader picked, or null to follow the latest.
const view = { status: null, chosen: null, batch: null, page: 0, client: null, asked: null };

const $ = (id) => document.getElementById(id);
const count = (number) => number.toLocaleString("en");
const words = (code) => code.replaceAll("_", " ");
const duration = (ms) => (ms == null ? "–" : ms < 1000 ? `${ms} ms` : `${+(ms / 1000).toFixed(2)} s`);
const note = (text) => make("span.note", text);
const pill = (tone, text) => make(`span.pill.${tone}`, text);
const hash = (hex, digits) => Object.assign(make("code", hex.slice(0, digits)), { title: hex });
const isWithheld = ({ hash, backers, submitters }) => !hash && 2 * backers > submitters;
const isTroubled = ({ schedule }) => schedule.handicaps_ms.length > schedule.order.length;
const TROUBLED = "An outage or an overload may have cost this epoch votes, so a hash needed a clear lead.";
const emptyRow = (text) => make("tr", Object.assign(make("td", note(text)), { colSpan: 7 }));

/** An element from a "tag.class.class" description. */
function make(description, ...children) {
  const [tag, ...classes] = description.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  element.append(...children);
  return element;
}

async function get(path) {
  const response = await fetch(new URL(path, SERVER), { signal: AbortSignal.timeout(8000) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

/** The last `length` items, padded at the front so that a young mesh is drawn at the same scale. */
function last(items, length) {
  return [...Array(length).fill(null), ...items].slice(-length);
}

function shownEpoch() {
  return view.chosen ?? view.status.recent.at(-1)?.epoch;
}

function chooser(epoch, ...children) {
  const button = make("button", ...children);
  button.onclick = () => choose(epoch);
  return button;
}

function choose(epoch) {
  Object.assign(view, { chosen: epoch, page: 0 });
  drawEpochs();
  loadBatch();
}

function drawState(state) {
  const [tone, explanation] = STATES[state];
  Object.assign($("state"), { className: `pill ${tone}`, textContent: words(state) });
  Object.assign($("trouble"), { className: tone, textContent: explanation, hidden: !explanation });
  document.body.classList.toggle("stale", state === "unreachable");
}

function drawSummary() {
  const { name, validator, version, genesis, epoch, next, anchor_next, peers, recent } = view.status;
  document.title = `${name} · Tidemark`;
  $("name").textContent = name;
  $("identity").replaceChildren(`${validator === null ? "observer" : `validator ${validator}`} · genesis `, hash(genesis, 12), ` · v${version}`);

  const lags = recent.map((batch) => batch.lag_ms).filter((lag) => lag != null).sort((a, b) => a - b);
  const size = validators().length;
  const quorum = size - Math.floor((size - 1) / 3);
  const reachable = size - peers.filter((peer) => !peer.reachable).length;
  const before = (first) => (first ? `${first - 1}` : "–");
  const waiting = next - anchor_next;
  const cause = waiting > 2 ? ": the anchor log is down, out of reach or behind" : "";
  const anchoring = waiting > 0 ? `${count(waiting)} waiting to be anchored${cause}` : "every final batch is anchored";
  const tile = (title, figure, detail, tone = "") =>
    make("div", make("dt.note", title), make(`dd.figure.${tone}`, figure), make("dd.note", detail));
  $("tiles").replaceChildren(
    tile("Latest final epoch", before(next), `epoch ${epoch} is in progress`),
    tile("Median lag", duration(lags[lags.length >> 1]), `worst of the last ${lags.length}: ${duration(lags.at(-1))}`),
    size === 0 ? tile("Validators reachable", "–", "it has no seat, and so no peers")
      : tile("Validators reachable", `${reachable} of ${size}`, `a quorum is ${quorum}`,
        reachable < quorum ? "bad" : reachable < size ? "warn" : ""),
    tile("Anchored through", before(anchor_next),
      anchor_next == null ? "no answer from the anchor log" : anchoring, waiting > 1 ? "warn" : ""),
  );
}

function drawChart() {
  const batches = last(view.status.recent, CHART_EPOCHS);
  const worst = Math.max(10, ...batches.map((batch) => batch?.lag_ms ?? 0));
  const unit = 10 ** Math.floor(Math.log10(worst));
  const top = unit * Math.ceil(worst / unit);
  const rule = (share) => {
    const line = make("div.rule", note(duration(share * top)));
    line.style.bottom = `${100 * share}%`;
    return line;
  };
  const bar = (batch) => {
    if (!batch) return Object.assign(make("button"), { disabled: true, ariaHidden: true });
    const fill = make(batch.lag_ms == null ? "i.unmeasured" : "i");
    fill.style.height = `${(100 * batch.lag_ms) / top}%`;
    const button = chooser(batch.epoch, fill, batch.epoch % 10 ? "" : note(batch.epoch));
    button.title = button.ariaLabel = `Epoch ${batch.epoch}: ${duration(batch.lag_ms)}`;
    button.classList.toggle("chosen", batch.epoch === shownEpoch());
    return button;
  };
  $("chart").replaceChildren(...[0, 0.5, 1].map(rule), ...batches.map(bar));
}

function drawEpochs() {
  const row = ({ epoch, entries, results, totals, digests, lag_ms, troubled, hash: hex }) =>
    make(
      epoch === shownEpoch() ? "tr.chosen" : "tr",
      make("td", chooser(epoch, epoch)),
      make("td", digests.length ? count(entries) : note("gap")),
      make("td", count(results), troubled ? Object.assign(make("span.warn", " troubled"), { title: TROUBLED }) : ""),
      make("td.extra", count(totals.no_consensus)),
      make("td.extra", count(totals.late)),
      make("td", duration(lag_ms)),
      make("td.extra", hash(hex, 8)),
    );
  const rows = view.status.recent.slice(-TABLE_ROWS).reverse().map(row);
  $("epochs").replaceChildren(...(rows.length ? rows : [emptyRow("No epoch is final yet.")]));
  drawChart();
}

function validators() {
  const { validator, name, peers } = view.status;
  const own = validator == null ? [] : [{ validator, name, self: true }];
  return [...own, ...peers].sort((a, b) => a.validator - b.validator);
}

function drawValidators() {
  const batches = last(view.status.recent, DIGEST_EPOCHS);
  const row = ({ validator, name, reachable, self }) => {
    const cell = (batch) => {
      if (!batch?.digests.length || batch.epoch < view.status.era_from) return make("i");
      const verdict = batch.digests.includes(validator) ? "counted" : "missed";
      return Object.assign(make(`i.${verdict}`), { title: `Epoch ${batch.epoch}: ${verdict}` });
    };
    const state = self ? note("● this one") : reachable ? make("span.good", "● reachable") : make("span.bad", "○ unreachable");
    const label = Object.assign(make("span", name), { title: `${name}, validator ${validator}` });
    return make("li", label, state, make("span.digests", ...batches.map(cell)));
  };
  const byName = (a, b) => a.name.localeCompare(b.name, "en", { numeric: true });
  $("validators").replaceChildren(...validators().sort(byName).map(row));
}

function drawEvidence(evidence) {
  // A change of committee renumbers the validators, and the status names only the present ones.
  const owner = ({ lane, epoch }) =>
    epoch < view.status.era_from
      ? `Number ${lane} of an earlier committee`
      : (validators().find(({ validator }) => validator === lane)?.name ?? lane);
  const item = ({ first: { header } }) =>
    make(
      "li",
      make("strong.bad", owner(header)),
      ` signed two parcels at height ${header.height} of epoch ${header.epoch}. `,
      Object.assign(make("a", "Proof"), { href: "v1/evidence" }),
    );
  const none = make("li", note("None: no validator has been caught forking."));
  $("evidence").replaceChildren(...(evidence.length ? evidence.map(item) : [none]));
}

function drawResults() {
  if (!view.batch) return;
  const { epoch, results, hash: hex } = view.batch;
  const matching = $("undecided").checked ? results.filter((result) => !result.hash) : results;
  const pages = Math.max(1, Math.ceil(matching.length / TABLE_ROWS));
  view.page = Math.min(view.page, pages - 1);
  const first = view.page * TABLE_ROWS;
  const rows = matching.slice(first, first + TABLE_ROWS).map((result) =>
    make(
      "tr",
      make("td", result.project),
      make("td", result.hash ? hash(result.hash, 16) : make("span.warn", isWithheld(result) ? "withheld" : "no consensus")),
      make("td", `${count(result.backers)} of ${count(result.submitters)}`),
    ),
  );
  $("batch-title").textContent = `Results of epoch ${epoch}`;
  $("batch-note").replaceChildren("batch ", hash(hex, 12), isTroubled(view.batch.batch.header) ? `. ${TROUBLED}` : "");
  $("results").replaceChildren(...(rows.length ? rows : [emptyRow("None.")]));
  $("range").textContent = rows.length ? `${first + 1}–${first + rows.length} of ${count(matching.length)}` : "";
  $("previous").disabled = view.page === 0;
  $("next").disabled = view.page === pages - 1;
  $("follow").hidden = view.chosen == null;
}

/** Names the history that a status belongs to. Within one history, an epoch's batch never changes. */
function historyOf({ genesis, era, era_from }) {
  return `${genesis} ${era} ${era_from}`;
}

/** Takes back all that was read before a new era, since a rescue may have replaced it. */
function forgetHistory() {
  if (view.asked) $("answer").replaceChildren(note("The committee has changed, or the mesh was rescued. Look it up again."));
  Object.assign(view, { client: null, asked: null });
  dropBatch("Loading…");
}

function dropBatch(why) {
  view.batch = null;
  $("batch-title").textContent = "Results";
  $("batch-note").textContent = $("range").textContent = "";
  $("results").replaceChildren(emptyRow(why));
  $("previous").disabled = $("next").disabled = true;
  $("follow").hidden = view.chosen == null;
}

async function loadBatch() {
  const [epoch, history] = [shownEpoch(), historyOf(view.status)];
  if (epoch == null) return;
  const isWanted = () => epoch === shownEpoch() && history === historyOf(view.status);
  try {
    const batch = epoch === view.batch?.epoch ? view.batch : await get(`v1/batches/${epoch}`);
    if (!isWanted()) return;
    view.batch = batch;
    drawResults();
  } catch (error) {
    if (isWanted() && epoch !== view.batch?.epoch) dropBatch(error.message);
  }
}

function turnPage(step) {
  // Whoever pages through a batch does not want it replaced under them.
  Object.assign(view, { chosen: view.batch?.epoch, page: Math.max(0, view.page + step) });
  drawResults();
}

/** A client that asks only this server. It needs the whole genesis, so it is loaded at the first lookup. */
async function connect() {
  const { Client } = await import("./tidemark.js");
  return Client.connect({
    genesisHash: view.status.genesis,
    servers: [SERVER],
    // The page is most wanted during an outage, when even the latest batch is old.
    maxLagMs: Infinity,
    maxReplyBytes: 64 << 20,
  });
}

function verified(path) {
  return make(
    "p.note",
    "Verified in this browser, by a ",
    Object.assign(make("a", "proof"), { href: path }),
    " and a quorum’s signatures. That trusts this validator for the page’s code, for news of a rescue, and for the genesis ",
    hash(view.client.network.hash, 64),
    ".",
  );
}

async function lookUpResult(project, epoch) {
  const result = await view.client.result(project, epoch, AT_ONCE);
  const counts = `${count(result.backers)} of ${count(result.submitters)} submitters`;
  const proof = verified(`v1/batches/${epoch}/results/${project}`);
  if (result.hash) return [pill("good", "result"), `In epoch ${epoch}, ${counts} backed `, hash(result.hash, 64), proof];
  const doubt = isTroubled(result.batch.header) ? ` ${TROUBLED}` : "";
  return isWithheld(result)
    ? [pill("warn", "withheld"), `In epoch ${epoch}, ${counts} backed one hash.${doubt}`, proof]
    : [pill("warn", "no consensus"), `In epoch ${epoch}, no hash had more than ${counts}.${doubt}`, proof];
}

async function lookUpFate(asked) {
  const told = (fate, basis) => [pill(FATES[fate][0], words(fate)), FATES[fate][1], basis];
  try {
    const { fate, claim } = await view.client.fate(asked, AT_ONCE);
    return told(fate, verified(`v1/submissions/${claim.epoch}/${claim.project}/${claim.submitter}/${claim.hash}`));
  } catch (error) {
    const said = error.reasons?.[0];
    if (said?.code !== "pending" && said?.code !== "unknown") throw error;
    return told(said.code, make("p.note", `This is only the validator’s word. ${said.message}`));
  }
}

async function lookUp({ project, epoch, submitter, hash: content }) {
  if (!submitter !== !content) throw new Error("A submission is named by its submitter and its hash: give both.");
  if (!view.status) throw new Error("This validator has not answered yet.");
  view.client ??= await connect();
  epoch = Number(epoch || Math.max(0, view.status.next - 1));
  project = await view.client.project(project.trim(), { ...AT_ONCE, epoch });
  return submitter ? lookUpFate({ project, epoch, submitter: Number(submitter), hash: content }) : lookUpResult(project, epoch);
}

async function refresh() {
  try {
    const status = await get("v1/status");
    // Drawing takes the focus and tooltips away, so it is done only when something has changed.
    const changed = JSON.stringify(status) !== JSON.stringify(view.status);
    if (view.status && historyOf(status) !== historyOf(view.status)) forgetHistory();
    view.status = status;
    drawState(status.state);
    if (changed) {
      drawSummary();
      drawEpochs();
      drawValidators();
    }
    loadBatch();
    // A busy validator may refuse this; the next refresh asks again.
    get("v1/evidence").then(drawEvidence, () => {});
  } catch {
    drawState("unreachable");
  }
  setTimeout(refresh, REFRESH_MS);
}

$("previous").onclick = () => turnPage(-1);
$("next").onclick = () => turnPage(1);
$("undecided").onchange = drawResults;
$("follow").onclick = () => choose(null);
$("lookup").onsubmit = async (event) => {
  event.preventDefault();
  const fields = Object.fromEntries(new FormData(event.target));
  view.asked = fields;
  $("answer").replaceChildren(note("Checking…"));
  const answer = await lookUp(fields).catch((error) => [make("span.bad", error.message)]);
  if (view.asked === fields) $("answer").replaceChildren(...answer);
};
refresh();

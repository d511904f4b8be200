"use strict";
// Polls page.json. All text enters the page as text nodes, never as markup.

const REQUEST_TIMEOUT_MS = 15000;
const UNREACHABLE_DELAY_MS = 5000;  // Workers exit a few seconds before their launcher says why.
const MAX_ORTHOGONALITY_ERROR = 1e-6;
const MIN_RATIO_FRACTION = 0.97;  // The counters of a step in progress lag.
const MAX_CARDS_PER_CELL = 5;
const MAX_ALERTS = 5;
const MAX_NAMED_SUBJECTS = 8;
const MAX_LISTED_FORKS = 3;
const MISSING = "–";

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createBar(fraction) {
  const fill = createElement("div", "");
  fill.style.width = `${100 * Math.min(fraction || 0, 1)}%`;
  return createElement("div", "bar", fill);
}

function setChildren(id, children) {
  document.getElementById(id).replaceChildren(...children);
}

function fillTable(id, headings, rows, emptyText) {
  const createRow = (tag, cells, className = "") =>
    createElement("tr", className, ...cells.map(cell => createElement(tag, "", cell)));
  setChildren(id, rows.length === 0 ? [createRow("th", [emptyText])]
    : [createRow("th", headings), ...rows.map(row => createRow("td", row.cells, row.className))]);
}

const formatOptional = (value, format) => (value == null ? MISSING : format(value));
const formatPercent = value =>
  formatOptional(value, x => `${x < 0.1 ? Number((100 * x).toPrecision(2)) : Math.round(100 * x)}%`);
const formatRatio = value => formatOptional(value, x => `${x.toFixed(1)}×`);
const formatNumber = value => formatOptional(value, x =>
  x.toLocaleString("en-US", {notation: "compact", maximumSignificantDigits: 3}));

function formatDuration(seconds) {
  if (seconds == null) return MISSING;
  if (seconds < 1) return `${formatNumber(1000 * seconds)} ms`;
  if (seconds < 100) return `${formatNumber(seconds)} s`;
  if (seconds < 6000) return `${(seconds / 60).toFixed(0)} min`;
  return seconds < 172800 ? `${(seconds / 3600).toFixed(1)} h` : `${(seconds / 86400).toFixed(1)} d`;
}

const isUp = worker => !["unreachable", "excluded", "unknown"].includes(worker.state);
const computeSum = values => values.reduce((sum, value) => sum + value, 0);

const listStages = worker => (worker.hosted_stages?.length ? worker.hosted_stages : [worker.stage]);
const listCutSites = status => status.sites.filter(site => site.reachable_count === 0).map(site => site.name);
const hasLiveWorkers = status => status.workers.length > 0 && status.phase !== "finished";
const isAdvancing = status => status.phase === "training" && status.tokens_per_second > 0;

function getDisplayedPhase(status) {
  if (status.phase !== "training") return status.phase;
  if (status.is_overdue) return "delayed";
  return status.health === "ok" ? "training" : "degraded";
}

function renderBanner(phase, text) {
  document.getElementById("banner").className = phase;
  setChildren("phase", [phase.replace("_", " ")]);
  setChildren("waiting-for", [text]);
  document.getElementById("waiting-for").title = text;
}

// Too many alerts take one line for each kind, so that no kind hides another.
function renderAlerts(alerts) {
  const groups = alerts.length <= MAX_ALERTS ? alerts.map(alert => [alert])
    : [...new Set(alerts.map(alert => alert.kind))].map(kind => alerts.filter(alert => alert.kind === kind));
  setChildren("alerts", groups.map(([alert, ...others]) => {
    const names = others.slice(0, MAX_NAMED_SUBJECTS).map(other => other.subject).join(", ");
    const rest = others.length === 0 ? ""
      : ` Likewise ${others.length} more: ${names}${others.length > MAX_NAMED_SUBJECTS ? ", …" : "."}`;
    return createElement("li", alert.severity,
      createElement("b", "", `${alert.message}.${rest}`), ` ${alert.advice}`);
  }));
}

const describeFork = fork =>
  `Fork after step ${fork.step}${fork.changes.length > 0 ? ": " : ""}${fork.changes.join(", ")}`;

function renderForks(forks) {
  const earlierCount = forks.length - MAX_LISTED_FORKS;
  setChildren("forks", [...(earlierCount > 0 ? [`${earlierCount} earlier; farpipe status lists every fork.`] : []),
    ...forks.slice(-MAX_LISTED_FORKS).map(describeFork)].map(text => createElement("li", "", text)));
}

function renderSummary(status, history) {
  const step = status.last_commit?.step ?? 0;
  const isLive = isAdvancing(status);
  const forks = status.forks ?? [];
  const tiles = [
    ["Committed step", `${step} / ${status.final_step}`, createBar(step / status.final_step)],
    ["Loss", formatOptional(status.last_commit?.loss, loss => loss.toFixed(4)),
      `learning rate ${formatOptional(status.learning_rate, rate => rate.toExponential(1))}`],
    ["Validation loss", formatOptional(status.validation_loss, loss => loss.toFixed(4)),
      status.validation_step ? `at step ${status.validation_step}` : ""],
    ["Tokens seen", formatNumber(status.tokens_seen),
      status.epochs == null ? "" : `${formatNumber(status.epochs)} epochs`],
    ["Tokens per second", formatNumber(status.tokens_per_second),
      isLive ? `${formatDuration(status.step_seconds)} per step` : ""],
    ["Last commit",
      formatOptional(status.seconds_since_commit, seconds => `${formatDuration(Math.ceil(seconds))} ago`), ""],
    ["Time left", formatDuration(isLive ? (status.final_step - step) * status.step_seconds : null), ""],
    ["Workers up",
      hasLiveWorkers(status) ? `${status.workers.filter(isUp).length} / ${status.workers.length}` : MISSING, ""],
  ];
  setChildren("summary", tiles.map(([label, value, detail]) => createElement("div", "tile",
    createElement("small", "", label), createElement("b", "", value),
    createElement("small", "", detail))));
  setChildren("run",
    [`run ${status.run_id.slice(0, 12)}${status.reporter && `, as seen by ${status.reporter}`}`]);
  document.title = `${getDisplayedPhase(status)} ${step}/${status.final_step} · farpipe`;
  renderForks(forks);
  renderChart("loss-chart", history.loss, history.validation_loss, forks, false);
  renderChart("goodput-chart", history.tokens_per_second, [], forks, true);
}

function getDisplayedState(worker, isStalled) {
  if (!isUp(worker)) return worker.state;
  if (worker.has_disk_error) return "disk_error";
  if (worker.relative_speed < 1) return "straggler";
  return isStalled && worker.state === "computing" ? "waiting" : worker.state;
}

function createWorkerMarker(worker, isStalled) {
  const state = getDisplayedState(worker, isStalled);
  const marker = createElement("span", `marker ${state}`);
  marker.title = `${worker.name}: ${state}`;
  return marker;
}

// A worker has a card under each stage that it hosts.
function createWorkerCard(worker, stage, isStalled) {
  const state = getDisplayedState(worker, isStalled);
  const replica = (isUp(worker) && worker.replicas.find(entry => entry.stage === stage)) || {};
  const share = replica.assigned_microbatches > 0
    ? `${replica.finished_microbatches}/${replica.assigned_microbatches}` : "";
  const speed = worker.relative_speed < 1 ? `${formatPercent(worker.relative_speed)} speed`
    : formatDuration(replica.microbatch_seconds || null);
  const name = createElement("b", "", worker.name);
  const rows = worker.stage !== stage ? [[name, createElement("small", "", share)]]
    : [[name, createElement("span", "", speed)],
      [createElement("span", "state", state.replace("_", " ")), createElement("small", "", share)]];
  const card = createElement("div", `${worker.stage === stage ? "worker" : "guest"} ${state}`,
    ...rows.map(cells => createElement("div", "row", ...cells)),
    createBar(replica.finished_microbatches / replica.assigned_microbatches));
  card.title = `${worker.name} at ${worker.address}\nstate of step ${worker.state_step ?? MISSING}`;
  return card;
}

// A large cell has a marker for each worker, and a card for the one in the worst condition.
function createWorkerCell(workers, stage, isStalled) {
  const createCard = worker => createWorkerCard(worker, stage, isStalled);
  if (workers.length <= MAX_CARDS_PER_CELL) return createElement("div", "", ...workers.map(createCard));
  const getCondition = worker => (isUp(worker) && !worker.error ? worker.relative_speed : 0);
  const worst = workers.reduce((left, right) => (getCondition(right) < getCondition(left) ? right : left));
  return createElement("div", "", createCard(worst),
    createElement("div", "markers", ...workers.map(worker => createWorkerMarker(worker, isStalled))),
    createElement("small", "count", `${workers.length} workers`));
}

// Spans the columns of the site's stages, so sites with different stages share a row.
function createSiteBlock(site, status) {
  const workers = status.workers.filter(worker => worker.site === site.name);
  const stages = workers.flatMap(listStages);
  const [firstStage, lastStage] = [Math.min(...stages), Math.max(...stages)];
  const cells = createElement("div", "columns");
  for (let stage = firstStage; stage <= lastStage; ++stage) {
    const replicas = workers.filter(worker => listStages(worker).includes(stage));
    replicas.sort((left, right) => (right.stage === stage) - (left.stage === stage));
    cells.append(createWorkerCell(replicas, stage, status.phase === "stalled"));
  }
  const isCut = site.reachable_count === 0;
  const block = createElement("div", isCut ? "site cut" : "site",
    createElement("h3", "", isCut ? `${site.name} · cut off` : site.name), cells);
  block.style.gridColumn = `${firstStage + 1} / ${lastStage + 2}`;
  return block;
}

// The fraction of a step for which the busiest worker with a share of the stage computes.
function computeStageUse(status, stage) {
  if (!isAdvancing(status)) return 0;
  const hasShare = replica => replica.stage === stage && replica.assigned_microbatches > 0;
  const seconds = status.workers.filter(worker => isUp(worker) && worker.replicas.some(hasShare))
    .map(worker => computeSum(worker.replicas.map(replica =>
      replica.assigned_microbatches * replica.microbatch_seconds)));
  return Math.min(Math.max(0, ...seconds) / status.step_seconds, 1);
}

function createStageHeading(stage, use, isBottleneck) {
  const isLost = stage.leader === "";
  const heading = createElement("h3", isLost ? "stalled" : isBottleneck ? "bottleneck" : "",
    `Stage ${stage.stage}${isBottleneck ? " · bottleneck" : ""}`, createElement("small", "",
      isLost ? "no reachable replica" : use > 0 ? `${formatPercent(use)} busy` : MISSING));
  heading.style.gridArea = `1 / ${stage.stage + 1}`;
  heading.title = stage.waiting_for && `waiting for ${stage.waiting_for}`;
  return heading;
}

const getStageName = stage => `stage ${stage.stage}`;

function listUses(status, links) {
  if (!isAdvancing(status)) return new Map();
  return new Map([...links.filter(link => !link.state).map(link => [link.name, link.use ?? 0]),
    ...status.stages.map(stage => [getStageName(stage), computeStageUse(status, stage.stage)])]);
}

function renderPipeline(status, bottleneckMeter) {
  const createHeading = stage => (isAdvancing(status)
    ? createStageHeading(stage, bottleneckMeter.getMeanUse(getStageName(stage)),
      getStageName(stage) === bottleneckMeter.getBottleneck())
    : createStageHeading(stage, 0, false));
  setChildren("pipeline",
    [...status.stages.map(createHeading), ...status.sites.map(site => createSiteBlock(site, status))]);
}

// Returns "cut", "unknown" or "relayed", or an empty string for a link that works.
function getLinkState(status, source, destination) {
  const cutSites = listCutSites(status);
  const cutSiteCount = cutSites.includes(source) + cutSites.includes(destination);
  if (cutSiteCount > 0) return cutSiteCount === 1 ? "cut" : "unknown";
  const isRelayed = (status.relayed_links ?? []).some(link =>
    [source, destination].every(site => site === link.source_site || site === link.destination_site));
  return isRelayed ? "relayed" : "";
}

// One entry per direction. The limit is the configured one, or else what the workers have measured.
function listLinks(status, configuredLinks, linkMeter) {
  const names = status.sites.map(site => site.name);
  return names.flatMap(source => names.filter(name => name !== source).map(destination => {
    const rates = linkMeter.computeRates(source, destination);
    const rate = computeSum(Object.values(rates));
    const limit = configuredLinks.find(link => link.sites.includes(source) && link.sites.includes(destination))
      ?.mbit_per_second ?? status.links.find(link =>
      link.source_site === source && link.destination_site === destination)?.max_mbit_per_second;
    return {name: `${source} → ${destination}`, rates, rate, limit,
      use: limit ? Math.min(rate / limit, 1) : null,
      state: getLinkState(status, source, destination)};
  }));
}

function renderLinks(links, bottleneck) {
  const rows = links.map(link => {
    const {name, rates, rate, limit, use, state} = link;
    if (state) return {className: state, cells: [name, state, MISSING, formatNumber(limit), MISSING]};
    const [kind, kindRate] = Object.entries(rates).sort((left, right) => right[1] - left[1])[0] ?? [];
    return {className: name === bottleneck ? "bottleneck" : "", cells: [name,
      createElement("div", "use", `${name === bottleneck ? "bottleneck, " : ""}${formatPercent(use)}`, createBar(use)),
      rate.toFixed(2), formatNumber(limit), rate > 0 ? `${kind} ${formatPercent(kindRate / rate)}` : MISSING]};
  });
  fillTable("links", ["Link", "Use", "Mbit/s", "Limit", "Largest kind"], rows, "No link between sites");
}

function renderBoundaries(status) {
  const rows = status.boundaries.map(({boundary, creep, target_ratio: target, forward_ratio, backward_ratio}) => {
    const {metrics} = status.stages[boundary];
    const ratios = [forward_ratio, backward_ratio].filter(ratio => ratio != null);
    const problem = metrics.orthogonality_error > MAX_ORTHOGONALITY_ERROR ? "drift"
      : creep ? "creep"
        : ratios.some(ratio => ratio < MIN_RATIO_FRACTION * target) ? "below target" : "";
    return {className: problem && "warning", cells: [`${boundary} → ${boundary + 1}`,
      problem || (ratios.length > 0 ? createElement("span", "ok", "ok") : MISSING),
      formatRatio(target), formatRatio(forward_ratio), formatRatio(backward_ratio),
      formatOptional(metrics.orthogonality_error, error => error.toExponential(1)),
      formatPercent(metrics.retained_energy), formatPercent(metrics.quantization_error),
      formatPercent(metrics.codebook_use)]};
  });
  fillTable("boundaries", ["Stages", "Health", "Target ratio", "Forward ratio", "Backward ratio",
    "Orthogonality (limit 1e-6)", "Retained energy", "Quantization error", "Codebook use"], rows, "No boundary");
}

function describeState(status) {
  const step = status.last_commit?.step ?? 0;
  if (status.phase === "finished") return `All ${status.final_step} steps are committed.`;
  if (status.phase === "stopped") return `Stopped after step ${step}. The same command resumes the run.`;
  return status.waiting_for;
}

// Keeps the last layout of the pipeline, without any claim about its present state.
function renderUnknownWorkers(status) {
  const workers = status.workers.map(worker => ({...worker, state: "unknown", relative_speed: 1}));
  renderPipeline({...status, phase: "unknown", workers});
  fillTable("links", [], [], "No current figures");
}

function renderPage(status, history, linkMeter, bottleneckMeter = new BottleneckMeter()) {
  renderBanner(getDisplayedPhase(status), describeState(status));
  renderAlerts(status.alerts);
  renderSummary(status, history);
  document.querySelector("main").className = hasLiveWorkers(status) ? "" : "stale";
  if (!hasLiveWorkers(status)) return;
  linkMeter.addStatus(status, performance.now());
  const links = listLinks(status, history.links, linkMeter);
  bottleneckMeter.addUses(listUses(status, links), performance.now());
  renderPipeline(status, bottleneckMeter);
  renderLinks(links, bottleneckMeter.getBottleneck());
  renderBoundaries(status);
}

class Poller {
  #linkMeter = new LinkMeter();
  #bottleneckMeter = new BottleneckMeter();
  // Before the server exits, it waits until each open page has fetched the end of the run.
  #pageId = Math.random().toString(36).slice(2);
  #lastData;
  #lastLiveStatus;
  #isPending = false;
  #answerTimeMs = performance.now();
  #hasEnded = false;

  async refreshPage() {
    if (this.#isPending) return;
    this.#isPending = true;
    const data = await this.#fetchData().catch(error => this.#showFailure(error));
    this.#isPending = false;
    if (!data) return;
    this.#answerTimeMs = performance.now();
    this.#hasEnded = data.status.has_ended || data.status.phase === "finished";
    this.#lastData = data;
    this.#renderData(data);
  }

  #renderData({status, history}) {
    renderPage(status, history, this.#linkMeter, this.#bottleneckMeter);
    if (hasLiveWorkers(status)) {
      this.#lastLiveStatus = status;
    } else if (this.#lastLiveStatus) {
      renderUnknownWorkers(this.#lastLiveStatus);
    }
  }

  async #fetchData() {
    const response = await fetch(`page.json?${this.#pageId}`, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    if (!response.ok) throw new Error(await response.text());
    return response.json();
  }

  #showFailure(error) {
    const seconds = (performance.now() - this.#answerTimeMs) / 1000;
    if (this.#hasEnded || 1000 * seconds < UNREACHABLE_DELAY_MS) return;
    if (this.#lastData) {
      this.#renderData({...this.#lastData, status: {...this.#lastData.status, phase: "unreachable",
        workers: [], alerts: [], tokens_per_second: null, seconds_since_commit: null}});
    }
    renderBanner("unreachable", `No answer for ${formatDuration(Math.round(seconds))} ` +
      `(${error.message.trim()}). The run may be going on; the last known commit is below.`);
    document.querySelector("main").className = "stale";
    document.title = "unreachable · farpipe";
  }
}

const poller = new Poller();
const timer = new Worker("timer.js");
timer.onmessage = () => poller.refreshPage();
poller.refreshPage();

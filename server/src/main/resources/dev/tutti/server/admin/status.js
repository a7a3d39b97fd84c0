// Polls the admin API and renders it. Text from the API reaches the page only as text nodes.

const POLL_PERIOD_MILLIS = 2000;
const MAX_HISTORY_LENGTH = 900;
const MAX_NODE_ROW_COUNT = 20;
const MAX_REPORT_ROW_COUNT = 10;
const MAX_HEALTHY_LAG_MILLIS = 60_000;

// Most urgent first.
const CATEGORIES = { down: "down", attention: "not serving, or warning", moving: "joining or leaving", serving: "serving" };

const findElement = (id) => document.getElementById(id);

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const formatCount = (count) => count.toLocaleString("en-US");
const formatLatency = (micros) => `${(micros / 1000).toFixed(1)} ms`;
const formatShare = (share) => `${(100 * share).toFixed(1)}%`;

function formatDuration(millis) {
  const [unit, factor] = [["d", 86_400_000], ["h", 3_600_000], ["min", 60_000]].find(([, f]) => millis >= 2 * f) ?? ["s", 1000];
  return `${(millis / factor).toFixed(1)} ${unit}`;
}

function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

function classifyNode({ isUp, report, membership }) {
  if (!isUp) return "down";
  if (report?.state !== "SERVING" || report.warnings.length > 0) return "attention";
  return membership === "NORMAL" ? "serving" : "moving";
}

function describeState({ isUp, report, membership }) {
  const state = isUp ? (report?.state ?? "no report") : "down";
  return (membership === "NORMAL" ? state : `${state}, ${membership}`).toLowerCase();
}

/** Each column is [heading, function of a row, optional class]. */
function renderTable(id, rows, columns) {
  const createRow = (tag, getContent) =>
    createElement("tr", {}, ...columns.map((column) => createElement(tag, { className: column[2] ?? "" }, getContent(column))));
  findElement(id).replaceChildren(
    createElement("thead", {}, createRow("th", ([heading]) => heading)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", ([, getValue]) => getValue(row)))),
  );
}

function renderOptionalTable(id, rows, columns) {
  findElement(id).parentElement.hidden = rows.length === 0;
  renderTable(id, rows, columns);
}

/** Returns a function that adds one sample of the worst node, and replaces this node's [seconds, value] samples. */
function createChart(id) {
  const container = findElement(id);
  const computeSize = () => ({ width: container.clientWidth, height: 170 });
  const axis = { stroke: "#808892", grid: { stroke: "#80889233" }, ticks: { show: false } };
  let worstSamples = [];
  const plot = new uPlot({
    ...computeSize(),
    legend: { live: false },
    scales: {
      x: { range: (_, first, last) => [Math.min(first, last - 60), last] },
      y: { range: (_, __, max) => [0, Math.max(1, 1.2 * max)] },
    },
    axes: [{ ...axis, size: 30, space: 90, values: (_, times) => times.map((time) => new Date(1000 * time).toLocaleTimeString("en-GB")) }, axis],
    series: [
      {},
      { label: "this node", stroke: "#808892", width: 2, spanGaps: true, points: { show: false } },
      { label: "worst node", stroke: "#3b82d6", fill: "#3b82d622", width: 2, spanGaps: true },
    ],
  }, [[], [], []], container);
  new ResizeObserver(() => plot.setSize(computeSize())).observe(container);
  const toColumns = (samples) => [samples.map(([time]) => time), samples.map(([, value]) => value)];
  return (worstValue, localSamples) => {
    worstSamples = [...worstSamples, [Date.now() / 1000, worstValue]].slice(-MAX_HISTORY_LENGTH);
    plot.setData(uPlot.join([toColumns(localSamples), toColumns(worstSamples)]));
  };
}

function renderVerdict(text, category) {
  Object.assign(findElement("verdict"), { textContent: text, className: category });
}

function renderSummary({ total, nodes, warnings, reportingAddress, epoch }) {
  const downCount = total.nodeCount - total.upCount;
  const unknownCount = nodes.filter((node) => node.isUp && !node.report).length;
  const agreement = `Copies agree on every write older than ${formatDuration(total.maxRepairLagMillis)}.`;
  if (downCount > 0) {
    renderVerdict(`${formatCount(downCount)} of ${formatCount(total.nodeCount)} nodes down.`, "down");
  } else if (unknownCount > 0) {
    renderVerdict(`${formatCount(unknownCount)} of ${formatCount(total.nodeCount)} nodes did not report.`, "attention");
  } else {
    renderVerdict(agreement, total.maxRepairLagMillis > MAX_HEALTHY_LAG_MILLIS ? "attention" : "serving");
  }
  findElement("source").textContent = `as seen by ${reportingAddress} at epoch ${epoch}`;
  findElement("warnings").replaceChildren(...warnings.map((warning) => createElement("li", {}, warning)));
  findElement("totals").replaceChildren(...SUMMARY_COLUMNS.map(([heading, getValue]) =>
    createElement("div", {}, createElement("dt", {}, heading), createElement("dd", {}, getValue(total)))));
}

const SUMMARY_COLUMNS = [
  ["Serving", (group) => `${formatCount(group.servingCount)} / ${formatCount(group.nodeCount)}`],
  ["Requests/s", (group) => formatCount(group.requestsPerSecond)],
  ["Worst p99", (group) => formatLatency(group.maxP99Micros)],
  ["Worst lag", (group) => formatDuration(group.maxRepairLagMillis)],
  ["Hints", (group) => formatCount(group.hintCount)],
  ["Tombstones", (group) => formatCount(group.tombstoneCount)],
  ["Data", (group) => formatBytes(group.dataBytes)],
];

function renderRacks({ racks, nodes }) {
  const nodesByRack = Map.groupBy(nodes, (node) => node.rack);
  const createMark = (node) => createElement("span", { className: `mark ${classifyNode(node)}`, title: `${node.address}: ${describeState(node)}` });
  renderTable("racks", racks, [
    ["Rack", (rack) => rack.name, "text"],
    ...SUMMARY_COLUMNS,
    ["Nodes", (rack) => createElement("div", { className: "marks" }, ...nodesByRack.get(rack.name).map(createMark)), "text"],
  ]);
}

function renderNodes(nodes) {
  const filter = findElement("filter").value.trim().toLowerCase();
  const rankNode = (node) => Object.keys(CATEGORIES).indexOf(classifyNode(node));
  const getP99Micros = (node) => node.report?.p99Micros ?? 0;
  const matches = nodes
    .filter((node) => `${node.address} ${node.rack} ${describeState(node)}`.toLowerCase().includes(filter))
    .sort((first, second) => rankNode(first) - rankNode(second) || getP99Micros(second) - getP99Micros(first));
  const readReport = (field, format) => (node) => (node.report ? format(node.report[field]) : "–");
  renderTable("nodes", matches.slice(0, MAX_NODE_ROW_COUNT), [
    ["Address", (node) => node.address, "text"],
    ["Rack", (node) => node.rack, "text"],
    ["State", (node) => createElement("span", { className: `label ${classifyNode(node)}` }, describeState(node)), "text"],
    ["Owns", (node) => formatShare(node.ownership)],
    ["Requests/s", readReport("requestsPerSecond", formatCount)],
    ["p99", readReport("p99Micros", formatLatency)],
    ["Lag", readReport("repairLagMillis", formatDuration)],
    ["Hints", readReport("hintCount", formatCount)],
    ["Data", readReport("dataBytes", formatBytes)],
    ["Compaction debt", readReport("compactionDebtBytes", formatBytes)],
    ["Free disk", readReport("usableDiskBytes", formatBytes)],
  ]);
  findElement("node-count").textContent = matches.length > MAX_NODE_ROW_COUNT
    ? `The ${MAX_NODE_ROW_COUNT} most urgent of ${formatCount(matches.length)} nodes. Filter to see others.`
    : "";
}

function renderMoves(moves) {
  renderOptionalTable("moves", moves, [
    ["Keyspace", (move) => move.keyspace, "text"],
    ["Progress", (move) => createElement("progress", { max: move.totalRangeCount, value: move.completedRangeCount }), "text"],
    ["Ranges", (move) => `${formatCount(move.completedRangeCount)} / ${formatCount(move.totalRangeCount)}`],
    ["Received", (move) => formatBytes(move.receivedBytes)],
    ["Remaining", (move) => (move.remainingSeconds < 0 ? "unknown" : formatDuration(1000 * move.remainingSeconds))],
  ]);
}

function renderRequests({ hotPartitions, slowRequests }) {
  renderOptionalTable("hot-partitions", hotPartitions, [
    ["Table", (partition) => partition.table, "text"],
    ["Token", (partition) => partition.token],
    ["Share of requests", (partition) => formatShare(partition.share)],
  ]);
  renderOptionalTable("slow-requests", slowRequests.slice(0, MAX_REPORT_ROW_COUNT), [
    ["Time", (request) => new Date(request.timeMillis).toLocaleTimeString("en-GB"), "text"],
    ["Statement", (request) => request.statement, "text"],
    ["Outcome", (request) => request.outcome, "text"],
    ["Latency", (request) => formatLatency(request.latencyMicros)],
  ]);
}

async function fetchJson(path) {
  // A URL built from the origin carries no credentials of the page's URL, which fetch would refuse.
  const response = await fetch(`${location.origin}/api/${path}`, { signal: AbortSignal.timeout(10_000) });
  // A token has 64 bits, which a JavaScript number would round.
  const body = JSON.parse(await response.text(), (key, value, context) => (key === "token" ? (context?.source ?? value) : value));
  if (!response.ok) throw new Error(body.error);
  return body;
}

const updateLatencyChart = createChart("latency-chart");
const updateLagChart = createChart("lag-chart");

function renderCharts({ total }, { samples }) {
  const selectField = (field) => samples.map((sample) => [(Date.now() - sample.ageMillis) / 1000, sample[field] / 1000]);
  updateLatencyChart(total.maxP99Micros / 1000, selectField("p99Micros"));
  updateLagChart(total.maxRepairLagMillis / 1000, selectField("repairLagMillis"));
}

let latestNodes = [];

async function refreshPage() {
  try {
    const [status, requests, history] = await Promise.all(["status", "requests", "history"].map(fetchJson));
    latestNodes = status.nodes;
    renderSummary(status);
    renderMoves(status.moves);
    renderRacks(status);
    renderNodes(latestNodes);
    renderRequests(requests);
    renderCharts(status, history);
  } catch (error) {
    renderVerdict(`No status from this node: ${error.message}`, "down");
  }
  setTimeout(refreshPage, POLL_PERIOD_MILLIS);
}

findElement("legend").append(...Object.entries(CATEGORIES).reverse().map(([category, label]) =>
  createElement("span", {}, createElement("span", { className: `mark ${category}` }), label)));
findElement("filter").addEventListener("input", () => renderNodes(latestNodes));
refreshPage();

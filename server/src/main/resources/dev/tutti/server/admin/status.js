// Polls the admin API and renders it. Text from the API reaches the page only as text nodes.

const POLL_PERIOD_MILLIS = 2000;
const MAX_HISTORY_LENGTH = 900;
const MAX_NODE_ROW_COUNT = 20;
const MAX_REPORT_ROW_COUNT = 10;
const MAX_SLOW_REQUEST_ROW_COUNT = 20;
const MAX_SLOWEST_REQUEST_COUNT = 8;
const RECENT_REQUEST_MILLIS = 300_000;
// A node displaces a listed one only if it is this many times as slow.
const LISTED_LATENCY_FACTOR = 3;
const MAX_LINK_COUNT = 5;
const FETCH_TIMEOUT_MILLIS = 5000;
const CATEGORY_BY_SEVERITY = { HEALTHY: "serving", DEGRADED: "attention", OUTAGE: "down" };

// Most urgent first.
const CATEGORIES = { down: "down", attention: "not serving, or warning", moving: "joining or leaving", serving: "serving" };

const findElement = (id) => document.getElementById(id);

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Shows the parts of message between backticks as code. */
const renderMessage = (message) =>
  message.split(/`([^`]+)`/).map((part, index) => (index % 2 === 1 ? createElement("code", {}, part) : part));

/** Lets a long name wrap after a dot. */
const renderName = (name) => createElement("span", {}, ...name.split(/(?<=\.)/).flatMap((part) => [part, createElement("wbr", {})]));

function createNodeLink(address, text = address) {
  const url = new URL(location.origin);
  url.hostname = address.includes(":") ? `[${address}]` : address;
  return createElement("a", { href: url.href }, text);
}

const formatTime = (millis) => new Date(millis).toLocaleTimeString("en-GB");
const formatCount = (count) => count.toLocaleString("en-US");
const NO_VALUE = "–";
const formatLatency = (micros) => (micros === 0 ? NO_VALUE : `${(micros / 1000).toFixed(1)} ms`);
const formatShare = (share) => `${(100 * share).toFixed(1)}%`;

function formatDuration(millis) {
  const [unit, factor] = [["d", 86_400_000], ["h", 3_600_000], ["min", 60_000]].find(([, f]) => millis >= 2 * f) ?? ["s", 1000];
  return `${(millis / factor).toFixed(1)} ${unit}`;
}

function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

function classifyNode({ isUp, isExcluded, isCatchingUp, report, membership }) {
  if (!isUp) return "down";
  if (isExcluded) return "attention";
  if (membership === "ADMITTED" && !report?.warnings.length) return "moving";
  if (report?.state !== "SERVING" || report.warnings.length > 0 || isCatchingUp) return "attention";
  return membership === "NORMAL" ? "serving" : "moving";
}

function describeState({ isUp, isExcluded, isCatchingUp, report, membership }) {
  const state = isUp ? (report?.state ?? "no report") + (isCatchingUp ? ", catching up" : "") : "down";
  return [state, isExcluded && "excluded", membership !== "NORMAL" && membership].filter(Boolean).join(", ").toLowerCase();
}

/** Makes the children of element equal to newChildren. It keeps the nodes that it can, so that they keep a click or the focus. */
function patchChildren(element, newChildren) {
  const oldChildren = [...element.childNodes];
  oldChildren.slice(newChildren.length).forEach((child) => child.remove());
  newChildren.forEach((child, index) => {
    const oldChild = oldChildren[index];
    if (!oldChild) element.append(child);
    else if (child.nodeType === Node.ELEMENT_NODE && oldChild.cloneNode().isEqualNode(child.cloneNode())) patchChildren(oldChild, [...child.childNodes]);
    else if (!oldChild.isEqualNode(child)) oldChild.replaceWith(child);
  });
}

/** Replaces an element's content, unless that would clear a selection. The element is then labelled as paused. */
function renderContent(id, ...children) {
  const element = findElement(id);
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.containsNode(element, true);
  const content = createElement("div", {}, ...children);
  const isCurrent = content.innerHTML === element.innerHTML;
  element.classList.toggle("paused", isSelected && !isCurrent);
  if (isSelected || isCurrent) return;
  const focusedLink = element.querySelector("a:focus");
  patchChildren(element, [...content.childNodes]);
  if (focusedLink && !focusedLink.isConnected) {
    [...element.querySelectorAll("a")].find((link) => link.href === focusedLink.href)?.focus({ preventScroll: true });
  }
}

/** Each column is [heading, function of a row, optional class]. */
function renderTable(id, rows, columns) {
  const createRow = (tag, getContent) => createElement("tr", {}, ...columns.map((column) => {
    const cell = createElement(tag, { className: column[2] ?? "" }, getContent(column));
    cell.dataset.heading = column[0];
    return cell;
  }));
  renderContent(
    id,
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
    axes: [{ ...axis, size: 30, space: 90, values: (_, times) => times.map((time) => formatTime(1000 * time)) }, axis],
    series: [
      {},
      { label: "this node", stroke: "#808892", width: 2, points: { show: false } },
      { label: "worst node", stroke: "#3b82d6", fill: "#3b82d622", width: 2 },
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
  const verdict = findElement("verdict");
  verdict.className = category;
  if (verdict.textContent !== text) verdict.textContent = text;
}

function renderSummary({ verdict, total, warnings, reportingAddress, epoch, protocolVersion }) {
  renderVerdict(verdict.headline, CATEGORY_BY_SEVERITY[verdict.severity]);
  renderContent("agreement", verdict.agreement ?? "");
  renderContent("source", `as seen by ${reportingAddress} at epoch ${epoch}, protocol version ${protocolVersion}`);
  renderContent("warnings", ...warnings.map((warning) => createElement("li", {}, ...renderMessage(warning))));
  renderContent("totals", ...SUMMARY_COLUMNS.map(([heading, getValue]) =>
    createElement("div", {}, createElement("dt", {}, heading), createElement("dd", {}, getValue(total)))));
}

const readSummary = (field, format) => (group) => (group.reportingCount > 0 ? format(group[field]) : NO_VALUE);

const SUMMARY_COLUMNS = [
  ["Serving", (group) => `${formatCount(group.servingCount)} / ${formatCount(group.nodeCount)}`],
  ["Served/s", readSummary("requestsPerSecond", formatCount), "secondary"],
  ["Failed/s", readSummary("failuresPerSecond", formatCount)],
  ["Worst p99", readSummary("maxP99Micros", formatLatency)],
  ["Worst lag", readSummary("maxRepairLagMillis", formatDuration), "secondary"],
  ["Hints", readSummary("hintCount", formatCount), "secondary"],
  ["Tombstones", readSummary("tombstoneCount", formatCount), "secondary"],
  ["Data", readSummary("dataBytes", formatBytes), "secondary"],
];

function renderKeyspaces(keyspaces) {
  const formatLoss = (share) => createElement("span", { className: share > 0 ? "label down" : "" }, formatShare(share));
  renderOptionalTable("keyspaces", keyspaces.toSorted((first, second) => first.spareCopyCount - second.spareCopyCount).slice(0, MAX_REPORT_ROW_COUNT), [
    ["Keyspace", (keyspace) => keyspace.keyspace, "text name"],
    ["Cannot be read", (keyspace) => formatLoss(keyspace.unreadableShare)],
    ["Cannot be written", (keyspace) => formatLoss(keyspace.unwritableShare)],
    ["Copies to spare", (keyspace) => (keyspace.spareCopyCount < 0 ? NO_VALUE : keyspace.spareCopyCount)],
  ]);
}

function renderRacks({ racks, nodes }) {
  const nodesByRack = Map.groupBy(nodes, (node) => node.rack);
  const createMark = (node) => createElement("span", { className: `mark ${classifyNode(node)}`, title: `${node.address}: ${describeState(node)}` });
  renderTable("racks", racks, [
    ["Rack", (rack) => rack.name, "text"],
    ...SUMMARY_COLUMNS,
    ["Nodes", (rack) => createElement("div", { className: "marks" }, ...nodesByRack.get(rack.name).map(createMark)), "text"],
  ]);
}

let listedAddresses = new Set();

/** Selects nodes by urgency, but orders those of one category by address, so that a refresh does not move a row. */
function renderNodes(nodes) {
  const filter = findElement("filter").value.trim().toLowerCase();
  const rankNode = (node) => Object.keys(CATEGORIES).indexOf(classifyNode(node));
  const weighLatency = (node) => (node.report?.traffic.p99Micros ?? 0) * (listedAddresses.has(node.address) ? LISTED_LATENCY_FACTOR : 1);
  const compareAddresses = (first, second) => first.address.localeCompare(second.address, "en", { numeric: true });
  const matches = nodes
    .filter((node) => `${node.address} ${node.rack} ${describeState(node)}`.toLowerCase().includes(filter))
    .sort((first, second) => rankNode(first) - rankNode(second) || weighLatency(second) - weighLatency(first) || compareAddresses(first, second));
  const listed = matches.slice(0, MAX_NODE_ROW_COUNT).sort((first, second) => rankNode(first) - rankNode(second) || compareAddresses(first, second));
  listedAddresses = new Set(listed.map((node) => node.address));
  const readReport = (field, format) => (node) => (node.report ? format(node.report[field]) : NO_VALUE);
  const readTraffic = (field, format) => readReport("traffic", (traffic) => format(traffic[field]));
  renderTable("nodes", listed, [
    ["Address", (node) => createNodeLink(node.address), "text"],
    ["Rack", (node) => node.rack, "text secondary"],
    ["State", (node) => createElement("span", { className: `label ${classifyNode(node)}` }, describeState(node)), "text"],
    ["Owns", (node) => formatShare(node.ownership), "secondary"],
    ["Served/s", readTraffic("requestsPerSecond", formatCount), "secondary"],
    ["Failed/s", readTraffic("failuresPerSecond", formatCount)],
    ["p99", readTraffic("p99Micros", formatLatency)],
    ["Lag", readReport("repairLagMillis", formatDuration)],
    ["Hints", readReport("hintCount", formatCount), "secondary"],
    ["Data", readReport("dataBytes", formatBytes), "secondary"],
    ["Compaction debt", readReport("compactionDebtBytes", formatBytes), "secondary"],
    ["Free disk", readReport("usableDiskBytes", formatBytes), "secondary"],
  ]);
  renderContent("node-count", matches.length > MAX_NODE_ROW_COUNT
    ? `The ${MAX_NODE_ROW_COUNT} most urgent of ${formatCount(matches.length)} nodes. Filter to see others.`
    : "");
}

function renderTransfers({ moves, catchUps }) {
  const describeOutlook = ({ obstacle, remainingSeconds }) => {
    if (obstacle) return createElement("span", { className: "label down" }, ...renderMessage(`stalled: ${obstacle}`));
    return remainingSeconds < 0 ? "unknown" : formatDuration(1000 * Math.max(1, remainingSeconds));
  };
  const transfers = [...moves.map((move) => ({ ...move, kind: "move" })), ...catchUps.slice(0, MAX_REPORT_ROW_COUNT).map((catchUp) => ({ ...catchUp, kind: `catch-up of ${catchUp.address}` }))];
  renderOptionalTable("transfers", transfers, [
    ["Keyspace", (transfer) => `${transfer.keyspace}: ${transfer.kind}`, "text name"],
    ["Progress", (transfer) => createElement("progress", { max: transfer.totalRangeCount, value: transfer.completedRangeCount }), "text secondary"],
    ["Ranges", (transfer) => `${formatCount(transfer.completedRangeCount)} / ${formatCount(transfer.totalRangeCount)}`],
    ["Received", (transfer) => formatBytes(transfer.receivedBytes), "secondary"],
    ["Remaining", describeOutlook, "outlook"],
  ]);
  renderContent("transfer-count", catchUps.length > MAX_REPORT_ROW_COUNT
    ? `The ${MAX_REPORT_ROW_COUNT} of ${formatCount(catchUps.length)} catch-ups with the most ranges left.`
    : "");
}

function renderTopUsage({ clients, roles, largestPartitions }) {
  renderOptionalTable("largest-partitions", largestPartitions, [
    ["Table", (partition) => renderName(partition.table), "text name"],
    ["Token", (partition) => partition.token],
    ["On disk, at least", (partition) => formatBytes(partition.storedBytes)],
  ]);
  for (const [id, title, loads] of [["clients", "Client", clients], ["roles", "Role", roles]]) {
    renderOptionalTable(id, loads, [
      [title, (load) => renderName(load.name), "text name"],
      ["Requests/s", (load) => formatCount(load.requestsPerSecond)],
      ["Data/s", (load) => formatBytes(load.bytesPerSecond)],
    ]);
  }
}

function renderRequests({ hotPartitions, topUsage, nodes, reportingAddress }, { slowRequests }) {
  renderTopUsage(topUsage ?? { clients: [], roles: [], largestPartitions: [] });
  renderOptionalTable("hot-partitions", hotPartitions, [
    ["Table", (partition) => renderName(partition.table), "text name"],
    ["Token", (partition) => partition.token],
    ["Requests/s", (partition) => formatCount(partition.requestsPerSecond)],
    ["Replicas", (partition) => createElement("span", {}, ...partition.replicas.flatMap((address) => [", ", createNodeLink(address)]).slice(1)), "wrapping"],
  ]);
  const latestRequests = nodes
    .flatMap(({ address, report }) =>
      (address === reportingAddress ? slowRequests : (report?.traffic.slowRequests ?? [])).map((request) => ({ ...request, address })))
    .sort((first, second) => second.timeMillis - first.timeMillis);
  const slowestRequests = latestRequests
    .filter((request) => latestRequests[0].timeMillis - request.timeMillis < RECENT_REQUEST_MILLIS)
    .sort((first, second) => second.latencyMicros - first.latencyMicros)
    .slice(0, MAX_SLOWEST_REQUEST_COUNT);
  const listedRequests = [...new Set([...slowestRequests, ...latestRequests])].slice(0, MAX_SLOW_REQUEST_ROW_COUNT);
  renderOptionalTable("slow-requests", latestRequests.filter((request) => listedRequests.includes(request)), [
    ["Statement", (request) => renderName(request.statement), "text name"],
    ["Token", (request) => request.token ?? NO_VALUE],
    ["Coordinator", (request) => createNodeLink(request.address), "text"],
    ["Time", (request) => formatTime(request.timeMillis), "text"],
    ["Outcome", (request) => request.outcome, "text"],
    ["Latency", (request) => formatLatency(request.latencyMicros)],
    ["Cause", (request) => request.cause ?? NO_VALUE, "text"],
  ]);
}

/** Returns the nodes that were up, from the other racks in turn. The lost node's rack comes last, since it may be lost too. */
function rankAlternatives(nodes, lostAddress) {
  const lostRack = nodes.find((node) => node.address === lostAddress)?.rack;
  const racks = Map.groupBy(nodes.filter((node) => node.report && node.address !== lostAddress), (node) => node.rack);
  return [...racks.values()]
    .flatMap((rack) => rack.map((node, index) => ({ ...node, rank: node.rack === lostRack ? nodes.length + index : index })))
    .sort((first, second) => first.rank - second.rank);
}

/** Hides every figure, because none is current, and links to the pages of other nodes. */
function renderLostContact(error, nodes, lostAddress, lastContactMillis) {
  const lastContact = lastContactMillis === null ? "" : ` The last contact was on ${new Date(lastContactMillis).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" })}.`;
  renderVerdict(`No status from this node (${error.message}). The cluster's state is unknown.${lastContact}`, "down");
  const links = rankAlternatives(nodes, lostAddress).slice(0, MAX_LINK_COUNT)
    .map(({ address, rack }) => createNodeLink(address, `${address} in ${rack}`));
  renderContent("other-nodes", links.length > 0 ? "Ask another node:" : "", ...links);
}

async function fetchJson(path) {
  // A URL built from the origin carries no credentials of the page's URL, which fetch would refuse.
  const response = await fetch(`${location.origin}/api/${path}`, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLIS) });
  // A token has 64 bits, which a JavaScript number would round.
  const body = JSON.parse(await response.text(), (key, value, context) => (key === "token" && value !== null ? (context?.source ?? value) : value));
  if (!response.ok) throw new Error(body.error);
  return body;
}

const updateLatencyChart = createChart("latency-chart");
const updateLagChart = createChart("lag-chart");

function renderCharts({ total }, { samples }) {
  const selectValues = (getValue) => samples.map((sample) => [(Date.now() - sample.ageMillis) / 1000, getValue(sample)]);
  // A p99 of zero means that no request was served, which must not look like a fast one.
  const toP99Millis = (micros) => (micros === 0 ? null : micros / 1000);
  updateLatencyChart(toP99Millis(total.maxP99Micros), selectValues((sample) => toP99Millis(sample.p99Micros)));
  updateLagChart(total.maxRepairLagMillis / 1000, selectValues((sample) => sample.repairLagMillis / 1000));
}

let latestNodes = [];
let latestAddress = "";
let lastContactMillis = null;

async function refreshPage() {
  let isCurrent = false;
  try {
    const [status, requests, history] = await Promise.all(["status", "requests", "history"].map(fetchJson));
    const catchUpAddresses = new Set(status.catchUps.map((catchUp) => catchUp.address));
    status.nodes.forEach((node) => (node.isCatchingUp = catchUpAddresses.has(node.address)));
    latestNodes = status.nodes;
    latestAddress = status.reportingAddress;
    lastContactMillis = Date.now();
    renderSummary(status);
    renderTransfers(status);
    renderKeyspaces(status.keyspaces);
    renderRacks(status);
    renderNodes(latestNodes);
    renderRequests(status, requests);
    renderCharts(status, history);
    isCurrent = true;
  } catch (error) {
    renderLostContact(error, latestNodes, latestAddress, lastContactMillis);
  }
  document.querySelector("main").hidden = !isCurrent;
  findElement("source").hidden = !isCurrent;
  findElement("other-nodes").hidden = isCurrent;
  setTimeout(refreshPage, POLL_PERIOD_MILLIS);
}

findElement("legend").append(...Object.entries(CATEGORIES).reverse().map(([category, label]) =>
  createElement("span", {}, createElement("span", { className: `mark ${category}` }), label)));
findElement("filter").addEventListener("input", () => renderNodes(latestNodes));
refreshPage();

'use strict';

/**
 * @typedef {{name: string, expired: boolean, sealed_before: string, millis_since_contact: number, millis_since_seal: number,
 *   millis_since_request: number, stopped_sealing: boolean}} Producer
 * @typedef {{component: string, source: string, field: ?string, start: ?string, required_seal: ?string,
 *   member_count: number, awaited_count: number, awaited: Producer[]}} OpenWindow
 * @typedef {{name: string, components: string[], lag_steps: number, stopped_stages: string[]}} Sink
 * @typedef {{name: string, events_per_second: number, closed_before: ?string, seal_lag_millis: ?number}} Source
 * @typedef {{name: string, delay_millis: number, cores: number, memory_bytes: number, disk_bytes: number}} Load
 * @typedef {{events_per_second: number, delay_millis: number, busy_share: number}} Sample
 * @typedef {{state: string, pipeline: ?string, problems: {kind: string, message: string}[],
 *   nodes: {name: string, state: string, zone: string, leader: boolean}[],
 *   sources: Source[], sinks: Sink[], open_windows: OpenWindow[], components: Load[], shards: Load[],
 *   hot_keys: {key: string, component: string, shard: string, share: number}[],
 *   history: {period_millis: number, samples: Sample[]}}} Status
 * @typedef {Node | string} Content
 */

const REFRESH_DELAY_MILLIS = 1000;
const MAX_STATUS_AGE_MILLIS = 6000;
const REQUEST_TIMEOUT_MILLIS = 30000;
const MAX_HEARTBEAT_GAP_MILLIS = 3000;
const DURATION_UNITS = [['d', 86400000], ['h', 3600000], ['min', 60000]];
const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';
const RANK_COUNT = 6;

/**
 * The sort keys of each measure. Delays that differ by less than a second are equal.
 * @type {Object<string, (load: Load) => number[]>}
 */
const SORT_KEYS = {
  delay: load => [Math.floor(load.delay_millis / 1000), load.cores],
  cpu: load => [load.cores, load.memory_bytes],
  state: load => [load.memory_bytes + load.disk_bytes, load.cores],
};

let selectedMeasure = 'delay';

/** @type {?Status} */
let lastStatus = null;

/** @type {(id: string) => HTMLElement} */
const getElement = id => document.getElementById(id);

/** @type {() => string} */
const getSelectedName = () => location.hash.slice(1);

/** @type {(tag: string, attributes: Object<string, string>, ...children: Content[]) => HTMLElement} */
function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

/**
 * Changes only what differs, because replacing an element would lose a click or a text selection in it.
 * @type {(parent: Node, children: Content[]) => void}
 */
function updateChildren(parent, children) {
  children.forEach((content, index) => {
    const expected = typeof content === 'string' ? document.createTextNode(content) : content;
    const actual = parent.childNodes[index];
    if (!actual) parent.appendChild(expected);
    else if (actual.cloneNode().isEqualNode(expected.cloneNode())) updateChildren(actual, [...expected.childNodes]);
    else actual.replaceWith(expected);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

/** @type {(name: string) => HTMLElement} */
const createLink = name => createElement('a', {href: '#' + name}, name);

/** @type {(isSelected: boolean, ...cells: (Content | Content[])[]) => HTMLElement} */
function createRow(isSelected, ...cells) {
  return createElement('tr', isSelected ? {class: 'selected'} : {}, ...cells.map(cell => createElement('td', {}, ...[cell].flat())));
}

/** @type {(millis: number) => string} */
function formatDuration(millis) {
  const [unit, size] = DURATION_UNITS.find(([, each]) => millis >= 2 * each) ?? ['s', 1000];
  return `${(millis / size).toFixed(1)} ${unit}`;
}

/** @type {(rate: number) => string} */
const formatRate = rate => Math.round(rate).toLocaleString('en-US');

/** @type {(bytes: number) => string} */
const formatBytes = bytes => bytes >= 2 ** 30 ? `${(bytes / 2 ** 30).toFixed(1)} GiB` : `${(bytes / 2 ** 20).toFixed(1)} MiB`;

/** @type {(title: string, values: number[], formatValue: (value: number) => string) => HTMLElement} */
function createPlot(title, values, formatValue) {
  const max = Math.max(0, ...values);
  const image = document.createElementNS(SVG_NAMESPACE, 'svg');
  image.setAttribute('viewBox', `0 -5 ${Math.max(1, values.length - 1)} 110`);
  image.setAttribute('preserveAspectRatio', 'none');
  image.appendChild(document.createElementNS(SVG_NAMESPACE, 'polyline'))
    .setAttribute('points', values.map((value, index) => `${index},${(100 - 100 * value / (max || 1)).toFixed(1)}`).join(' '));
  return createElement('figure', {}, createElement('figcaption', {}, `${title}, up to ${formatValue(max)}`), image);
}

/** @type {(status: Status) => void} */
function showPlots({history: {period_millis, samples}}) {
  updateChildren(getElement('plots-title'), [`The last ${formatDuration(period_millis * samples.length)}`]);
  updateChildren(getElement('plots'), [
    createPlot('Events/s', samples.map(each => each.events_per_second), formatRate),
    createPlot('Delay of the slowest shard', samples.map(each => each.delay_millis), formatDuration),
    createPlot('Busiest node', samples.map(each => each.busy_share), share => `${Math.round(100 * share)}%`)]);
}

/** @type {(loads: Load[]) => HTMLElement[]} */
function createRankedRows(loads) {
  const getKeys = SORT_KEYS[selectedMeasure];
  return loads.toSorted((first, second) => getKeys(second)[0] - getKeys(first)[0] || getKeys(second)[1] - getKeys(first)[1])
    .slice(0, RANK_COUNT)
    .map(({name, delay_millis, cores, memory_bytes, disk_bytes}) =>
      createRow(false, name, formatDuration(delay_millis), cores.toFixed(2), formatBytes(memory_bytes), formatBytes(disk_bytes)));
}

/** @type {(status: Status) => void} */
function showRankings({components, shards, hot_keys}) {
  getElement('hot').hidden = hot_keys.length === 0;
  updateChildren(getElement('hot-keys'), hot_keys.slice(0, RANK_COUNT).map(({key, component, shard, share}) =>
    createRow(false, createElement('code', {}, key), component, shard, `about ${Math.round(100 * share)}%`)));
  [...getElement('measures').children].forEach(button => button.setAttribute('aria-pressed', String(button.value === selectedMeasure)));
  updateChildren(getElement('components'), createRankedRows(components));
  updateChildren(getElement('shards'), createRankedRows(shards));
}

/** @type {(source: Source) => HTMLElement} */
function createSourceRow({name, events_per_second, closed_before, seal_lag_millis}) {
  const closed = {start: 'nothing has closed', end: 'the end of the stream'}[closed_before] ?? closed_before ?? 'never sealed';
  return createRow(name === getSelectedName(), createLink(name), formatRate(events_per_second), closed,
    seal_lag_millis === null ? '' : formatDuration(seal_lag_millis));
}

/** @type {(sink: Sink, windows: OpenWindow[]) => HTMLElement} */
function createSinkRow({name, components, lag_steps, stopped_stages}, windows) {
  const sources = [...new Set(windows.filter(each => components.includes(each.component)).map(each => each.source))];
  const awaited = stopped_stages.length > 0
    ? createElement('span', {class: 'warning'}, `a stopped shard of ${stopped_stages.join(', ')}`)
    : sources.length > 0 ? `seals of ${sources.join(', ')}` : 'input only';
  return createRow(name === getSelectedName(), createLink(name), stopped_stages.length > 0 ? 'stopped' : String(lag_steps), awaited);
}

/** @type {(source: string, name: string) => string} */
function formatRemoval(source, name) {
  const word = /^[\w.:\/@-]+$/.test(name) ? name : `'${name.replaceAll("'", "'\\''")}'`;
  return `sealflow producers remove ${source} ${name.startsWith('-') ? '-- ' : ''}${word}`;
}

/**
 * Heartbeats show only that a session is open: a gateway sends them for a silent HTTP producer too.
 * @type {(producer: Producer, source: string) => HTMLElement}
 */
function createProducerItem({name, expired, sealed_before, millis_since_contact, millis_since_request, millis_since_seal, stopped_sealing}, source) {
  const sealAge = millis_since_seal < 0 ? '' : `, last seal ${Math.round(millis_since_seal / 1000)} s ago`;
  const seal = sealed_before === 'start' ? 'nothing sealed' : `sealed before ${sealed_before}${sealAge}`;
  const requestAge = millis_since_request < 0 ? '' : `, no request for ${Math.round(millis_since_request / 1000)} s`;
  const isConnected = millis_since_contact >= 0 && millis_since_contact < MAX_HEARTBEAT_GAP_MILLIS;
  const contact = isConnected ? 'session open'
    : millis_since_contact < 0 ? 'no contact' : `last contact ${Math.round(millis_since_contact / 1000)} s ago`;
  const remedy = isConnected ? 'connected but not sealing. Let it seal, or stop it and then run ' : `${contact}. Restart it, or if it is gone for good run `;
  const state = stopped_sealing
    ? createElement('span', {class: 'warning'}, remedy, createElement('code', {}, formatRemoval(source, name)))
    : contact;
  return createElement('li', {}, createElement('code', {}, name), ` ${expired ? 'session expired, ' : ''}${seal}${requestAge}, `, state);
}

/** @type {(openWindow: OpenWindow) => string} */
function describeAwaited({member_count, awaited_count, awaited}) {
  if (member_count === 0) return 'A new producer, or "sealflow seal"';
  if (awaited_count === 0) return 'The commit of the seal step';
  return awaited[0].expired ? 'The wall clock, or the expired producers' : `${awaited_count} of ${member_count} producers`;
}

/** @type {(openWindow: OpenWindow) => HTMLElement} */
function createWindowRow(openWindow) {
  const {component, source, field, start, required_seal, awaited, awaited_count} = openWindow;
  const unlisted = awaited_count > awaited.length ? [createElement('li', {}, `and ${awaited_count - awaited.length} more`)] : [];
  return createRow(false,
    createElement('a', {href: 'report#' + component}, component),
    field === null ? 'every unsealed key' : start === null ? `every ${field}` : `${field} = ${start}`,
    createLink(source),
    required_seal ?? 'nothing has closed yet',
    [describeAwaited(openWindow), createElement('ul', {}, ...awaited.map(each => createProducerItem(each, source)), ...unlisted)]);
}

/**
 * A selected sink also shows the windows of the components that lead to it.
 * @type {(status: Status) => void}
 */
function showWindows({sinks, open_windows}) {
  const name = getSelectedName();
  const components = sinks.find(sink => sink.name === name)?.components ?? [name];
  const rows = open_windows.filter(each => name === '' || each.source === name || components.includes(each.component)).map(createWindowRow);
  const note = name === '' ? 'No window waits for a seal.' : `No window of ${name} waits for a seal.`;
  updateChildren(getElement('windows-title'),
    name === '' ? ['Open windows'] : [`Open windows of ${name} `, createElement('a', {href: '#'}, 'show all')]);
  updateChildren(getElement('windows'), rows.length > 0 ? rows : [createElement('tr', {}, createElement('td', {colspan: '5'}, note))]);
}

/** @type {(state: string) => void} */
function showState(state) {
  document.title = `${state}: ${lastStatus?.pipeline ?? 'Sealflow'}`;
  getElement('state').className = `badge ${state}`;
  updateChildren(getElement('state'), [state]);
}

/** @type {(status: Status) => void} */
function showStatus(status) {
  const {pipeline, problems, sources, sinks, open_windows} = status;
  const hasLeader = problems.every(problem => problem.kind !== 'no_leader');
  const rate = sources.reduce((sum, source) => sum + source.events_per_second, 0);
  updateChildren(getElement('pipeline'), [pipeline ?? 'Sealflow']);
  updateChildren(getElement('summary'), [pipeline !== null ? `${formatRate(rate)} events/s` : hasLeader ? 'No pipeline is deployed.' : '']);
  updateChildren(getElement('problems'), problems.map(({message}) => createElement('li', {}, message)));
  getElement('report').hidden = getElement('progress').hidden = pipeline === null;
  updateChildren(getElement('sources'), sources.map(createSourceRow));
  updateChildren(getElement('sinks'), sinks.map(sink => createSinkRow(sink, open_windows)));
  showPlots(status);
  showRankings(status);
  showWindows(status);
}

/** @type {(isCurrent: boolean) => void} */
function showNodes(isCurrent) {
  const nodes = (lastStatus?.nodes ?? []).map(node => isCurrent ? node : {...node, state: 'unknown', leader: false});
  updateChildren(getElement('nodes'), nodes.map(({name, state, zone, leader}) =>
    createElement('span', {class: `badge ${state}`, title: `zone ${zone}`}, `${name} is ${state}${leader ? ' (leader)' : ''}`)));
}

/** @type {(failure: string) => void} */
function showFailure(failure) {
  showState(failure ? 'unknown' : lastStatus.state);
  showNodes(failure === '');
  updateChildren(getElement('failure'), failure ? [failure] : []);
  getElement('summary').hidden = failure !== '';
  getElement('live').classList.toggle('stale', failure !== '');
}

/** @type {() => Promise<Response>} */
async function fetchStatus() {
  try {
    return await fetch('v1/status', {cache: 'no-store', signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});
  } catch (cause) {
    // Only 'sealflow dashboard' serves the page below a path.
    const remedy = location.pathname === '/'
      ? 'Start its gateway, or open the page of another one'
      : "If 'sealflow dashboard' has ended, run it again and open the URL that it prints";
    throw new Error(`${location.host} does not answer. ${remedy}.`, {cause});
  }
}

/** @type {() => Promise<void>} */
async function refreshStatus() {
  let failure = '';
  const staleTimer = setTimeout(() => showFailure('The status is out of date: the gateway has not answered yet.'), MAX_STATUS_AGE_MILLIS);
  try {
    const response = await fetchStatus();
    if (!response.ok) throw new Error(await response.text());
    lastStatus = await response.json();
    showStatus(lastStatus);
  } catch (error) {
    failure = `The status is out of date: ${error.message}`;
  }
  clearTimeout(staleTimer);
  showFailure(failure);
  setTimeout(refreshStatus, REFRESH_DELAY_MILLIS);
}

window.addEventListener('hashchange', () => {
  if (lastStatus) showStatus(lastStatus);
  if (getSelectedName() !== '') getElement('windows-title').scrollIntoView();
});
getElement('measures').addEventListener('click', ({target}) => {
  selectedMeasure = target.value ?? selectedMeasure;
  showRankings(lastStatus);
});
refreshStatus();

'use strict';

// A layout of more nodes takes many seconds, so a larger pipeline shows the selection's neighbours.
const MAX_DRAWN_NODES = 250;
const NODE_HEIGHT = 36;
const CHARACTER_WIDTH = 7.6;
const ARROW_LENGTH = 6;
const ZOOM_FACTOR = 1.25;
// A larger graph scrolls, because its labels would be below 12 px. The button Fit shows all of it.
const MIN_LEGIBLE_SCALE = 0.86;
const MAX_LISTED_MATCHES = 50;

const getElement = id => document.getElementById(id);
const report = JSON.parse(getElement('report').textContent);
const components = new Map(Object.entries(report.components));
const sourceNames = Object.keys(report.streams).filter(name => report.streams[name].component === null);
const nodeNames = new Set([...sourceNames, ...components.keys()]);
const getProducer = stream => report.streams[stream].component ?? stream;
const sinkProducers = new Set(Object.keys(report.sinks).map(getProducer));
const edges = [...components].flatMap(([name, component]) =>
  component.inputs.map(stream => ({from: getProducer(stream), to: name, sealed: report.streams[stream].sealed})));
let graphSize = null;
let scale = 1;

function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS(getElement('graph').namespaceURI, tag), attributes, children);
}

function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

/** Converts backticks to code elements, which link to the component or source that they name. */
function formatSentence(sentence) {
  return sentence.split('`').map((part, index) => {
    if (index % 2 === 0) return part;
    const code = createElement('code', {}, part);
    return Object.hasOwn(report.streams, part) || nodeNames.has(part)
      ? createElement('a', {href: '#' + part.split('.')[0]}, code) : code;
  });
}

function findNeighbours(start) {
  const names = new Set([start]);
  for (const name of names) {
    for (const edge of edges.filter(each => each.from === name || each.to === name)) {
      if (names.size >= MAX_DRAWN_NODES / 4) return names;
      names.add(edge.from).add(edge.to);
    }
  }
  return names;
}

function getCaption(name) {
  const component = components.get(name);
  if (!component) return report.streams[name].sealed ? 'sealed source' : 'unsealed source';
  const isGlobal = component.coordination === 'order' && component.partition_key.length === 0;
  return `${component.type} \u00b7 ${isGlobal ? 'global ' : ''}${component.coordination}`;
}

function createNode(name, {x, y, width}) {
  const isInvalid = report.diagnostics.some(each => each.component === name && each.severity === 'error');
  const kind = components.get(name)?.coordination ?? 'source';
  const node = createShape('a', {href: '#' + name, class: `node ${kind}${isInvalid ? ' invalid' : ''}`, 'data-name': name},
    createShape('rect', {x: x - width / 2, y: y - NODE_HEIGHT / 2, width, height: NODE_HEIGHT, rx: 5}),
    createShape('text', {x, y: y - 2}, name),
    createShape('text', {x, y: y + 12, class: 'caption'}, getCaption(name)));
  if (sinkProducers.has(name)) node.append(createShape('circle', {cx: x + width / 2, cy: y, r: 4}));
  return node;
}

/** Routes an edge through the layout's columns horizontally, so that it bends only between them. */
function routeEdge(start, end, points, halfWidths) {
  if (start === end) {
    const top = start.y - NODE_HEIGHT / 2;
    return `M${start.x + start.width / 2} ${start.y}c24 0 12 -44 -12 ${top - start.y}`;
  }
  const direction = Math.sign(end.x - start.x);
  const lanes = points.slice(1, -1).filter(point => halfWidths.has(point.x));
  const stops = [start, ...lanes, end];
  const curves = stops.slice(1).map((stop, index) => {
    const previous = stops[index];
    const exit = previous.x + direction * halfWidths.get(previous.x);
    const entry = stop.x - direction * (halfWidths.get(stop.x) + ARROW_LENGTH);
    const middle = (exit + entry) / 2;
    return `H${exit}C${middle} ${previous.y} ${middle} ${stop.y} ${entry} ${stop.y}`;
  });
  return `M${start.x + direction * start.width / 2} ${start.y}${curves.join('')}H${end.x - direction * end.width / 2}`;
}

function createEdge({from, to, sealed}, route) {
  return createShape('path', {d: route, class: sealed ? 'edge' : 'edge unsealed', 'data-from': from, 'data-to': to});
}

function drawGraph(names) {
  // The prefix keeps names such as "constructor" apart from the properties of dagre's objects.
  const getId = name => 'node:' + name;
  const layout = new dagre.graphlib.Graph({multigraph: true});
  layout.setGraph({rankdir: 'LR', nodesep: 8, edgesep: 6, ranksep: 44, marginx: 14, marginy: 14});
  for (const name of names) {
    const width = 14 + CHARACTER_WIDTH * Math.max(name.length, 0.82 * getCaption(name).length);
    layout.setNode(getId(name), {width, height: NODE_HEIGHT});
  }
  edges.filter(edge => names.has(edge.from) && names.has(edge.to))
    .forEach((edge, index) => layout.setEdge(getId(edge.from), getId(edge.to), {...edge}, String(index)));
  dagre.layout(layout);
  const halfWidths = new Map();
  for (const {x, width} of layout.nodes().map(id => layout.node(id))) {
    halfWidths.set(x, Math.max(width / 2, halfWidths.get(x) ?? 0));
  }
  getElement('drawing').replaceChildren(
    ...layout.edges().map(edge => createEdge(layout.edge(edge),
      routeEdge(layout.node(edge.v), layout.node(edge.w), layout.edge(edge).points, halfWidths))),
    ...[...names].map(name => createNode(name, layout.node(getId(name)))));
  graphSize = layout.graph();
  getElement('graph').setAttribute('viewBox', `0 0 ${graphSize.width} ${graphSize.height}`);
  fitGraph(MIN_LEGIBLE_SCALE);
}

/**
 * Keeps the selection in the center, or else the point that is there.
 * @type {(newScale: number) => void}
 */
function setScale(newScale) {
  const canvas = getElement('canvas');
  const centerX = (canvas.scrollLeft + canvas.clientWidth / 2) / canvas.scrollWidth;
  const centerY = (canvas.scrollTop + canvas.clientHeight / 2) / canvas.scrollHeight;
  scale = newScale;
  getElement('graph').setAttribute('width', Math.floor(graphSize.width * scale));
  getElement('graph').setAttribute('height', Math.floor(graphSize.height * scale));
  canvas.scrollTo(centerX * canvas.scrollWidth - canvas.clientWidth / 2, centerY * canvas.scrollHeight - canvas.clientHeight / 2);
  document.querySelector('.node.selected')?.scrollIntoView({block: 'center', inline: 'center'});
}

/** @type {(minScale: number) => void} */
function fitGraph(minScale) {
  const {offsetWidth, offsetHeight} = getElement('canvas');
  setScale(Math.max(minScale, Math.min(1.2, offsetWidth / graphSize.width, offsetHeight / graphSize.height)));
}

function createSection(title, sentences, listTag = 'ul') {
  if (sentences.length === 0) return [];
  const body = sentences.length === 1
    ? createElement('p', {}, ...formatSentence(sentences[0]))
    : createElement(listTag, {}, ...sentences.map(sentence => createElement('li', {}, ...formatSentence(sentence))));
  return [createElement('h3', {}, title), body];
}

function describeWait(owner) {
  return owner.longest_wait + (owner.longest_wait_component ? `, at \`${owner.longest_wait_component}\`` : '');
}

function describeStream(name) {
  const stream = report.streams[name];
  return `\`${name}\`: ${stream.description}` + (stream.sealed ? '' : `; not sealed: ${stream.unsealed_cause}`);
}

function createDiagnostics(diagnostics) {
  return diagnostics.map(each => createElement('p', {class: each.severity},
    ...formatSentence(`Line ${each.line}, ${each.severity} ${each.code}: ${each.message}`)));
}

function createOverview() {
  const ordered = [...components].filter(([, component]) => component.coordination === 'order');
  return [
    createElement('h2', {}, 'Overview'),
    createElement('p', {}, 'Select a component to see why it has its placement.'),
    ...createDiagnostics(report.diagnostics.filter(each => each.severity === 'error')),
    ...createSection('Terms', [
      "A seal is a producer's promise to send no more events for some keys, or before some time. `Seal[source: fields]` names what a stream is sealed on.",
      'No coordination: every order of the input gives the same result, so records are processed as they arrive.',
      'Waits for seals: the result depends on the order, so records wait until all producers have sealed their partition, and are then sorted.',
      'Needs an order: no seal ends the wait, so all replicas follow one agreed arrival order.']),
    ...createSection('Need an order', ordered.map(([name, component]) => `\`${name}\`: ${component.placement}`)),
    ...createSection('Longest wait for seals, by sink',
      Object.entries(report.sinks).map(([name, sink]) =>
        `\`${name}\`: ${describeWait(sink)}${sink.table ? `. Table: ${sink.table}` : ""}`)),
    ...createSection('Warnings', report.diagnostics.filter(each => each.severity !== 'error').map(each => `Line ${each.line}, ${each.code}: ${each.message}`)),
  ];
}

function createDetails(name) {
  const component = components.get(name);
  const consumers = [...new Set(edges.filter(edge => edge.from === name).map(edge => `\`${edge.to}\``))];
  const consumerSection = createSection('Consumers', [...consumers, ...(sinkProducers.has(name) ? ['The readers of its sink'] : [])]);
  if (!component) return [createElement('h2', {}, name), ...createSection('Source', [describeStream(name)]), ...consumerSection];
  return [
    createElement('h2', {}, name),
    createElement('p', {}, createElement('span', {class: 'badge ' + component.coordination}, component.placement.replaceAll('`', '')),
      ` ${component.type}, line ${component.line}`),
    ...createDiagnostics(report.diagnostics.filter(each => each.component === name)),
    ...createSection('Reason', [component.reason]),
    ...createSection('Inputs', component.inputs.map(stream => `\`${stream}\``)),
    ...consumerSection,
    ...createSection('Advice', component.advice_note ? [component.advice_note] : component.advice),
    ...createSection('Anomaly without coordination', [component.anomaly]),
    ...createSection('Seals awaited', component.awaits.map(each => each.description)),
    ...createSection('Longest wait', [describeWait(component)]),
    ...createSection('State', [component.state]),
    ...createSection('Derivation', component.derivation, 'ol'),
    ...createSection('Output', component.outputs.map(describeStream)),
  ];
}

/** @type {(text: string) => string[]} */
function findNames(text) {
  const normalize = name => name.toLowerCase().replace(/[\s_-]/g, '');
  return [...new Set([...nodeNames, ...Object.keys(report.streams)])]
    .filter(name => normalize(name).includes(normalize(text))).sort((first, second) => first.length - second.length);
}

/** @type {(text: string) => void} */
function showMatches(text) {
  if (text.trim() === '') return showSelection();
  const names = findNames(text);
  getElement('details').replaceChildren(
    createElement('h2', {}, 'Search'),
    createElement('p', {}, names.length === 0 ? `No component or source has "${text}" in its name.` : 'Enter selects the first match.'),
    ...createSection(`Matches: ${names.length}`, names.slice(0, MAX_LISTED_MATCHES).map(name => `\`${name}\``)));
}

/** @type {(name: string) => void} */
function selectName(name) {
  location.hash = name;
  showSelection();
}

function showSelection() {
  const name = nodeNames.has(location.hash.slice(1)) ? location.hash.slice(1) : null;
  getElement('details').replaceChildren(...(name ? createDetails(name) : createOverview()));
  getElement('details').scrollTop = 0;
  if (nodeNames.size > MAX_DRAWN_NODES) {
    drawGraph(findNeighbours(name ?? sourceNames[0]));
  } else if (graphSize === null) {
    drawGraph(nodeNames);
  }
  for (const shape of getElement('drawing').children) {
    shape.classList.toggle('selected', [shape.dataset.name, shape.dataset.from, shape.dataset.to].includes(name));
  }
  document.querySelector('.node.selected')?.scrollIntoView({block: 'center', inline: 'center'});
}

document.title = `${report.pipeline}: coordination report`;
getElement('pipeline').textContent = report.pipeline;
getElement('summary').textContent = report.summary;
if (nodeNames.size > MAX_DRAWN_NODES) getElement('legend').append(' Only the neighbours of the selection are drawn.');
getElement('search').addEventListener('input', ({target}) => showMatches(target.value));
getElement('search').addEventListener('keydown', ({key, target}) => {
  const [name] = findNames(target.value);
  if (key === 'Enter' && name !== undefined) selectName(nodeNames.has(name) ? name : getProducer(name));
});
getElement('details').addEventListener('click', ({target}) => {
  if (target.closest('a')?.hash === location.hash) showSelection();
});
getElement('zoom-in').addEventListener('click', () => setScale(scale * ZOOM_FACTOR));
getElement('zoom-out').addEventListener('click', () => setScale(scale / ZOOM_FACTOR));
getElement('zoom-fit').addEventListener('click', () => fitGraph(0));
window.addEventListener('hashchange', showSelection);
window.addEventListener('resize', () => fitGraph(MIN_LEGIBLE_SCALE));
showSelection();

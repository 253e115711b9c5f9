// Signs in, chooses the page, and keeps watch on the replica for all of them.
import { app } from './app.js';
import { troubles } from './attention.js';
import { cellPage } from './cell.js';
import { field, h, heading, onSubmit, redraw } from './dom.js';
import { doubtsPage } from './doubts.js';
import { incidentsPage } from './incidents.js';
import { names } from './names.js';
import { replicaLink, serving } from './peers.js';
import { refusalsPage } from './refusals.js';
import { ask, poll, session } from './session.js';
import { taskPage } from './task.js';
import { tasksPage } from './tasks.js';
import { moment, number } from './words.js';

const $ = (selector) => document.querySelector(selector);
const pages = {
  cell: cellPage, doubts: doubtsPage, incidents: incidentsPage, refusals: refusalsPage,
  [names.task]: (page) => (page.path.length === 2 ? taskPage(page) : tasksPage(page)),
};
for (const [name, { label, show }] of Object.entries(app.pages)) {
  pages[name] = show;
  $('nav').insertBefore(h('a', { href: `#${name}` }, label), $('nav [href="#doubts"]'));
}
const keptReadings = 120;

// What the replica last said of its cell, newest last. It fires 'change'.
const cell = Object.assign(new EventTarget(), { readings: [], answered: false, live: false });

// The other replicas that serve this browser. They are looked for only while this one does not serve.
let peers;

let leavePage = new AbortController();
let endWatch = new AbortController();

function show(page) {
  leavePage.abort();
  leavePage = new AbortController();
  $('main').replaceChildren(page(leavePage.signal));
  $('nav').hidden = $('#session').hidden = !session.open;
  document.title = `${$('h1').textContent} · ${names.app}`;
  ($('main [autofocus]') ?? $('h1')).focus();
}

// Every page needs to know who is signed in, which the first reading says.
function route() {
  if (cell.readings.length === 0) return;
  const [place, query] = location.hash.slice(1).split('?');
  const [asked, ...path] = place.split('/').map((part) => new URLSearchParams(`=${part}`).get(''));
  const name = Object.hasOwn(pages, asked) ? asked : 'cell';
  for (const link of $('nav').children) link.ariaCurrent = link.hash === `#${name}` ? 'page' : null;
  show((signal) => pages[name]({ signal, cell, path, query: new URLSearchParams(query) }));
  drawBanner();
}

function signOut(why) {
  session.end();
  endWatch.abort();
  cell.readings = [];
  $('#banner').replaceChildren();
  show(() => h('form', { class: 'card sign-in', onsubmit: onSubmit(({ token }) => { session.start(token.trim()); signIn(); }) },
    heading('Sign in'),
    why && h('p', { class: 'note bad', role: 'alert' }, why),
    field('Your token', h('input', { id: 'token', name: 'token', type: 'password', required: true, pattern: '[ -~]+', autocomplete: 'off', autofocus: true }),
      'Whatever you do is recorded under its name, so use your own. It is forgotten when you close this tab.'),
    h('button', { class: 'primary' }, 'Sign in')));
}

function signIn() {
  const { signal } = endWatch = new AbortController();
  show(() => heading('Signing in…'));
  poll(signal, () => watch(signal));
  poll(signal, async () => {
    const last = cell.readings.at(-1);
    peers = last && !cell.live ? await serving(last.replicas.filter((r) => r.name !== last.name)) : undefined;
  });
}

async function watch(signal) {
  const { status, body } = await ask('data/cell', { timeoutMS: 3000 });
  if (signal.aborted) return;
  if (status === 401) return signOut('That token is not valid here.');
  cell.answered = status === 200;
  cell.live = cell.answered && body.serving;
  if (cell.answered) {
    cell.readings = [...cell.readings.slice(1 - keptReadings), body];
    $('#user').textContent = body.user.name;
    if (cell.readings.length === 1) route();
  }
  $('#doubt-count').hidden = cell.live && body.user.in_doubt === 0;
  $('#doubt-count').textContent = cell.live ? number(body.user.in_doubt) : '?';
  $('#incident-count').hidden = !body.user?.incidents;
  $('#incident-count').textContent = number(body.user?.incidents ?? 0);
  drawBanner();
  cell.dispatchEvent(new Event('change'));
}

function drawBanner() {
  const found = cell.live && troubles(cell.readings.at(-1));
  redraw($('#banner'), found ? found.length > 0 && h('p', null, found) : warning(cell.answered));
}

const haltCauses = {
  build: 'it waits for the build that must decide its latest entries',
  clock: 'its clocks and its own time disagree',
  diverged: 'its replicas disagree',
  incidents: 'it has too many open incidents',
  roll_call: 'it has just started, and waits a moment for its witnesses',
};

const mostAre = (report, matches) => 2 * report.replicas.filter(matches).length > report.replicas.length;

// troubleOf says why a replica does not serve, when the rest of its cell may.
function troubleOf(report) {
  if (report.crawling) return `The disk of ${report.name} is far slower than those of its peers.`;
  if (report.role === 'recovering') return `${report.name} is still recovering.`;
  if (mostAre(report, (r) => r.role !== 'silent')) return `${report.name} hears most of its cell, but is not in step with a leader.`;
  return `${report.name} is cut off from a majority of its cell.`;
}

// A replica that is cut off can't tell whether it or the rest of the cell is at fault.
function warning(answered) {
  const last = cell.readings.at(-1);
  if (!last) return h('p', null, h('strong', null, 'This replica is not answering.'));
  if (answered && last.fence) {
    return h('p', null, h('strong', null, `Cell ${last.cell} is fenced, because it has forgotten something.`),
      ` It answers nothing and ${app.idle} until its operator acts. It had ${names.task}s up to position ${number(last.fence.position)}.`,
      last.fence.witnesses.map((w) => ` ${w.name} saw position ${number(w.position)} at ${moment(Date.parse(w.at))}.`));
  }
  if (answered && last.waiting && !last.halt) {
    return h('p', null, h('strong', null, `Some ${names.tenant}s of cell ${last.cell} are still fenced.`),
      ` They are not served until its operator has given it the action log of ${last.waiting.without.join(', ')}.`);
  }
  if (answered && last.halt) {
    return h('p', null, h('strong', null, `The whole of cell ${last.cell} is halted: ${haltCauses[last.halt] ?? last.halt}.`),
      ` No replica serves ${names.task}s meanwhile. The runbook says what ends a halt for "${last.halt}".`);
  }
  if (answered && last.stuck) {
    return h('p', null, h('strong', null, `Most of cell ${last.cell}'s disks are stuck.`), ` Its ${names.task}s wait for them, at every replica.`);
  }
  if (answered && mostAre(last, (r) => r.role === 'recovering')) {
    return h('p', null, h('strong', null, `Most of cell ${last.cell}'s replicas are recovering.`),
      ` No replica serves ${names.task}s meanwhile. If that lasts, see "A lost majority" in the runbook.`);
  }
  const trouble = answered ? troubleOf(last) : `${last.name} has not answered since ${moment(last.at_ms)}.`;
  return h('p', null, h('strong', null, trouble), ' What you see may be out of date, and nothing can be done here. The cell may be working without it. ', elsewhere());
}

function elsewhere() {
  if (!peers) return null;
  if (peers.length === 0) return 'No other replica serves this browser, or it does not trust their certificates. Tell the operator.';
  return ['Try this page at ', peers.map((peer, i) => [i > 0 && ', ', replicaLink(peer, 'banner')]), '.'];
}

addEventListener('hashchange', route);
$('#sign-out').addEventListener('click', () => signOut());
if (session.open) signIn();
else signOut();

// The cell as this replica sees it.
import { troubles } from './attention.js';
import { badge, h, heading, redraw, table } from './dom.js';
import { names } from './names.js';
import { duration, moment, number, plural, sentence, systemName } from './words.js';

const rateReadings = 4;
const tasks = `${sentence(names.task)}s`;

export function cellPage({ signal, cell }) {
  const [title, source, body] = [heading('Cell'), h('p', { class: 'lead' }), h('div')];
  const draw = () => {
    const now = cell.readings.at(-1);
    if (!now) return;
    redraw(title, `Cell ${now.cell}`);
    redraw(source, `As replica ${now.name} ${cell.live ? 'sees it now' : 'last saw it'}.`);
    body.classList.toggle('stale', !cell.live);
    redraw(body, figures(now, cell), h('h2', null, 'Replicas'), zones(now), upkeep(now),
      h('h2', null, 'Outside systems'), systems(now, cell.live),
      h('p', null, h('small', null, `${sentence(names.aTask)} is served once it is ${names.done} or rejected. Waits are those of the latest that were served, from admission to the last reply.`)));
  };
  cell.addEventListener('change', draw, { signal });
  draw();
  return h('div', null, h('div', { class: 'title' }, title, source), body);
}

// A replica that is catching up ends tasks faster than its cell does.
function rates(readings, count) {
  const since = readings.slice(readings.findLastIndex((r) => !r.serving) + 1);
  return since.slice(1).map((reading, i) => {
    const earlier = since[Math.max(0, i + 1 - rateReadings)];
    return 1000 * (count(reading.ends) - count(earlier.ends)) / Math.max(1, reading.at_ms - earlier.at_ms);
  });
}

function figures(now, { readings, live }) {
  const [served, failed] = [(ends) => ends.done + ends.rejected, (ends) => ends.failed].map((count) => (live ? rates(readings, count) : []));
  const latest = (history) => (history.length ? perSecond(history.at(-1)) : '–');
  const figure = (label, value, detail, tone) =>
    h('div', { class: `card figure ${(live && tone) || ''}` }, h('span', null, label), h('strong', null, live ? value : '–'), h('small', null, live ? detail : 'Not known'));
  const calm = troubles(now).length === 0 ? 'Nothing needs a person' : 'But see the warning above';
  const own = now.user.in_doubt;
  const elsewhere = now.in_doubt > 0 && `Other ${names.tenant}s have ${number(now.in_doubt)}`;
  return h('div', { class: 'figures' },
    figure('Served a second', latest(served), trend(served)),
    figure('Failed a second', latest(failed), now.ends.failed ? `The last on ${moment(now.ends.failed_ms)}: ${now.ends.failed_reason.replaceAll('_', ' ')}` : 'None counted yet', now.ends.failed_lately && 'bad'),
    figure('Median wait', now.wait.count ? duration(now.wait.p50_us) : '–',
      now.wait.count ? `99% within ${duration(now.wait.p99_us)}` : 'None served lately'),
    figure(`${tasks} in flight`, number(now.in_flight),
      `The limit is ${number(now.max_in_flight)}${now.deferred ? `. Deferred: ${number(now.deferred)} more` : ''}`, now.deferred && 'warn'),
    figure(`${tasks} in doubt`, number(own), own ? h('a', { id: 'review', href: '#doubts' }, 'Review them') : elsewhere || calm, own && 'warn'));
}

// A slow rate is not rounded to nothing.
const perSecond = (rate) => (rate > 0 && rate < 1 ? rate.toFixed(1) : number(rate));

function trend(history) {
  const [width, height, most] = [120, 20, Math.max(1, ...history)];
  const [chart, line] = ['svg', 'polyline'].map((tag) => document.createElementNS('http://www.w3.org/2000/svg', tag));
  chart.setAttribute('viewBox', `0 0 ${width} ${height}`);
  chart.setAttribute('preserveAspectRatio', 'none');
  chart.ariaHidden = 'true';
  line.setAttribute('points', history.map((rate, i) => `${width * i / Math.max(1, history.length - 1)},${height * (1 - rate / most)}`).join(' '));
  chart.append(line);
  return chart;
}

const roles = {
  leader: ['good', 'Leader'], follower: ['good', 'Follower'], recovering: ['warn', 'Recovering'], silent: ['bad', 'Not heard'],
};

function zones(now) {
  return h('div', { class: 'zones' }, [...Map.groupBy(now.replicas, (r) => r.zone)].map(([zone, replicas]) =>
    h('section', { class: 'card' }, h('h3', null, `Zone ${zone}`), h('ul', null, replicas.map((r) =>
      h('li', null, h('span', null, h('b', null, r.name), r.name === now.name && h('small', null, ' this one')), badge(...roles[r.role])))))));
}

const upkeep = ({ version, backup_age_ms: ageMS }) => h('p', { class: 'lead' }, `The cell's version is ${version}. `,
  ageMS === undefined ? 'It has never been backed up.' : `Its latest backup is ${duration(1000 * ageMS)} old.`);

function systems(now, live) {
  const rows = now.systems.filter((s) => s.instances > 0).map((s) => ({
    System: systemName(s), State: live ? state(s) : 'Not known',
    'Not yet sent': number(s.unsent), 'Awaiting reply': number(s.awaited), 'In doubt': s.in_doubt ? badge('warn', plural(s.in_doubt, 'call')) : '0',
    Median: s.wait.count ? duration(s.wait.p50_us) : '–', '99%': s.wait.count ? duration(s.wait.p99_us) : '–',
    Shims: s.shims.map((shim) => h('div', null, shim.name, ' ', h('small', null, standing(shim, s)))),
  }));
  return rows.length > 0 && table(rows);
}

function state({ open, probation, unheard }) {
  if (!open) return badge('bad', 'Out of reach');
  return probation || unheard ? badge('warn', 'One call at a time') : badge('good', 'Open');
}

function standing(shim, system) {
  if (!shim.heard) return 'not heard';
  if (shim.holds) return system.instances > 1 ? 'in use' : `holds epoch ${system.epoch}`;
  return system.open ? 'standing by' : 'cannot open the system';
}

export const number = (n) => Math.round(n).toLocaleString('en');

export const plural = (n, noun) => `${number(n)} ${noun}${n === 1 ? '' : 's'}`;

export const capital = (text) => text[0].toUpperCase() + text.slice(1);

export const sentence = (name) => capital(name).replaceAll('_', ' ');

export function duration(us) {
  if (us < 1e6) return `${number(us / 1e3)} ms`;
  if (us < 120e6) return `${(us / 1e6).toFixed(1)} s`;
  return us < 7200e6 ? `${number(us / 60e6)} min` : `${(us / 3600e6).toFixed(1)} h`;
}

export const moment = (time) => new Date(time).toLocaleString(undefined,
  { month: 'short', day: 'numeric', hour: '2-digit', minute: '2-digit', second: '2-digit', hourCycle: 'h23', timeZoneName: 'short' });

// The name that the application gave a call, given its id.
export const callName = (id) => id.split(':')[4];

// The instance that a doubt's or an incident's call went to, as the configuration names it.
export const label = ({ system, instance }) => (instance ? `${system}/${instance}` : system);

// What a row of the cell's outside systems stands for.
export const systemName = ({ name, instances }) => (name.endsWith('/*') ? `${capital(name.slice(0, -2))} (${plural(instances, 'instance')})` : capital(name));

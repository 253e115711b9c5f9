// The dialog in which a person says what became of a call, and then confirms it.
import { app } from './app.js';
import { facts, field, h, onSubmit, redraw } from './dom.js';
import { forecast } from './forecast.js';
import { names } from './names.js';
import { taskHash } from './outcome.js';
import { ask, poll, taskPath } from './session.js';
import { label } from './words.js';

export function resolve(doubt, user) {
  const dialog = h('dialog', { 'aria-labelledby': 'question', onclose: () => dialog.remove() });
  const step = h('div');
  const form = findingForm(doubt, () => dialog.close(), (finding, answers) => {
    step.replaceChildren(confirmation(doubt, user, finding, answers, back, open));
    step.querySelector('button').focus(); // Enter, pressed twice, must not confirm.
  });
  function back() {
    step.replaceChildren(form);
    (form.querySelector(':checked') ?? form.querySelector('input')).focus();
  }
  dialog.append(
    h('h2', { id: 'question' }, app.question(doubt)),
    facts(app.facts(doubt, 'doubt')),
    h('p', { class: 'lead' }, 'In the log of ', h('b', null, label(doubt), doubt.address_changed && ' and of its predecessor'), ', look for the call ', h('code', null, doubt.call)),
    doubt.redeliveries ? h('p', { class: 'note warn' }, 'It has been sent again under its key. Only a check that you make from now on can show that it was never performed.') : '',
    step);
  function open() {
    if (dialog.open) return;
    document.querySelector('main').append(dialog);
    dialog.showModal();
  }
  open();
  back();
}

function findingForm(doubt, cancel, review) {
  const findings = app.findings(doubt);
  const details = h('div');
  const choice = (finding, i) => h('label', { class: 'choice' },
    h('input', { type: 'radio', name: 'finding', value: i, required: true, onchange: () => details.replaceChildren(evidence(finding)) }), finding.label);
  return h('form', { onsubmit: onSubmit((answers) => review(findings[answers.finding], answers)) },
    h('fieldset', null, h('legend', null, 'What did you find?'), findings.map(choice)),
    details,
    field('How do you know?', h('input', { name: 'why', required: true, maxlength: 300, pattern: '.*\\S.*', autocomplete: 'off' }),
      `This stays in the ${names.task}'s record, with your name.`),
    h('div', { class: 'actions' }, h('button', { class: 'primary' }, 'Review…'), h('button', { type: 'button', onclick: cancel }, 'Go back')));
}

function mustBeObject({ target }) {
  let isObject = target.value.trim().startsWith('{');
  try { JSON.parse(target.value); } catch { isObject = false; }
  target.setCustomValidity(isObject ? '' : 'This must be one JSON object.');
}

function evidence({ amount, json, attestations }) {
  return h('div', null,
    amount && field(amount.label, h('input', { name: 'amount', type: 'number', required: true, min: amount.least, max: 1e9 })),
    json && field(json.label, h('textarea', { name: 'json', required: true, rows: 4, spellcheck: 'false', oninput: mustBeObject }),
      'Copy it from the system\'s own log.'),
    attestations && h('fieldset', { class: 'note warn' },
      h('p', null, h('b', null, 'Finding no trace of it is not enough: '), 'the call may still be on its way. Attest to all three, in this order.'),
      attestations.map((words) => h('label', { class: 'choice' }, h('input', { type: 'checkbox', required: true }), words))));
}

function confirmation(doubt, user, finding, answers, back, reopen) {
  const { why } = answers;
  const trouble = h('div', { role: 'alert' });
  const [tenant, id] = [doubt[names.tenant], doubt[names.id]];
  // The reply stays text, because parsing it would round its large numbers.
  const verdict = finding.reply ? `"reply":${finding.reply(answers, doubt)}` : `"void":true,"redeliveries":${doubt.redeliveries ?? 0}`;
  const resolution = `{"call":${JSON.stringify(doubt.call)},"instance":${JSON.stringify(doubt.instance ?? '')},"why":${JSON.stringify(why)},${verdict}}`;
  async function send({ target: button }) {
    button.disabled = leave.disabled = true; // What has been sent can't be taken back.
    const { status, body } = await ask(`${taskPath(doubt)}/resolutions`, { method: 'POST', body: resolution });
    if (status === 204) {
      location.hash = taskHash(tenant, id);
      return;
    }
    reopen(); // Whoever left while it was on its way must still hear that it failed.
    leave.disabled = false;
    button.disabled = status === 409;
    trouble.replaceChildren(h('p', { class: 'note bad' }, refusal(status, body), ' ', h('a', { href: taskHash(tenant, id) }, `See the ${names.task}`)));
  }
  const effect = h('p', { class: `note ${finding.reply ? '' : 'warn'}`, role: 'status' }, finding.effect);
  const confirm = h('button', { id: 'confirm', class: 'primary', onclick: send }, 'Record this finding');
  const leave = h('button', { onclick: back }, 'Go back');
  if (!finding.reply) keepForecast(doubt, finding, effect, confirm);
  return h('div', null,
    h('h3', null, 'Confirm. This cannot be undone.'),
    facts({
      Finding: finding.label, ...(finding.amount && { [finding.amount.label]: answers.amount }), ...(finding.json && { Reply: h('code', null, answers.json) }),
    }),
    facts({ 'How you know': why, 'Recorded under': user }),
    effect,
    trouble,
    h('div', { class: 'actions' }, leave, confirm));
}

// The deadline may pass while a person fills in the dialog, or reads it. This asks until the words have left the page.
function keepForecast(doubt, finding, effect, confirm) {
  const show = (latest) => {
    const { words, action } = forecast(latest, finding.effect);
    redraw(effect, words);
    redraw(confirm, action);
  };
  show(doubt);
  const gone = new AbortController();
  poll(gone.signal, async () => {
    const { status, body } = await ask(`${taskPath(doubt)}/doubts`);
    const latest = status === 200 && body.find((d) => d.call === doubt.call);
    if (!effect.isConnected) gone.abort();
    else if (latest) show(latest);
  });
}

function refusal(status, body) {
  if (status === 409) return 'This call is no longer in doubt, so nothing was recorded this time. Check how it was settled.';
  if (status === 0 || status >= 500) return 'No answer came, so your finding may or may not have been recorded. Confirming again is safe.';
  return `Nothing was recorded: ${body.detail}.`;
}

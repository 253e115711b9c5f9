// The dialog in which a pharmacist says what became of a call, and then confirms it.
import { facts, field, h, onSubmit } from './dom.js';
import { orderHash } from './order.js';
import { ask } from './session.js';

const never = (system, harm) => ({
  label: 'It was never performed, and never will be',
  effect: `The call is sent to ${system} again. If the first one did happen, or still arrives, ${harm}.`,
  attestations: [
    'I saw this call in doubt first.',
    `After that, ${system} was restarted, so that the call cannot still arrive.`,
    'After the restart I read its own log, and this call is not in it.',
  ],
});

// What can be found out about each system's call. A finding with no reply voids the call.
const systems = {
  cabinet: {
    question: 'Did the cabinet release this dose?',
    findings: [{
      label: 'It released the dose',
      effect: 'The dose counts as the patient\'s and the order finishes. The cabinet is not asked again, so if you are wrong the patient goes without it.',
      amount: { label: 'Stock left in the bin just after this release', least: 0 },
      reply: (remaining) => ({ released: true, remaining }),
    }, {
      label: 'Its log shows that it refused, for lack of stock',
      effect: 'The order is rejected as out of stock, and no dose counts as the patient\'s.',
      reply: () => ({ released: false }),
    }, never('the cabinet controller', 'the dose is released twice')],
  },
  billing: {
    question: 'Did billing record this charge?',
    findings: [
      { label: 'It recorded the charge', effect: 'The order goes on, and billing is not asked again.', reply: () => ({}) },
      never('the billing system', 'the patient is charged twice'),
    ],
  },
  register: {
    question: 'Did the register record this controlled dose?',
    findings: [{
      label: 'It recorded the dose',
      effect: 'The order goes on, and the register is not asked again.',
      amount: { label: 'Number of the entry', least: 1 },
      reply: (entry) => ({ entry }),
    }, never('the register', 'the dose is entered twice')],
  },
};

export const question = (doubt) => systems[doubt.system].question;

export function resolve(doubt, user) {
  const dialog = h('dialog', { 'aria-labelledby': 'question', onclose: () => dialog.remove() });
  const step = h('div');
  const form = findingForm(doubt, () => dialog.close(), (finding, answers) => {
    step.replaceChildren(confirmation(doubt, user, finding, answers, back));
    step.querySelector('button').focus(); // Enter, pressed twice, must not confirm.
  });
  function back() {
    step.replaceChildren(form);
    (form.querySelector(':checked') ?? form.querySelector('input')).focus();
  }
  dialog.append(
    h('h2', { id: 'question' }, question(doubt)),
    facts({ Patient: doubt.patient, Drug: doubt.drug, Quantity: doubt.quantity, Cabinet: doubt.cabinet, Hospital: doubt.hospital }),
    h('p', { class: 'lead' }, 'In the system\'s own log, look for the call ', h('code', null, doubt.call)),
    step);
  document.querySelector('main').append(dialog);
  dialog.showModal();
  back();
}

function findingForm(doubt, cancel, review) {
  const { findings } = systems[doubt.system];
  const details = h('div');
  const choice = (finding, i) => h('label', { class: 'choice' },
    h('input', { type: 'radio', name: 'finding', value: i, required: true, onchange: () => details.replaceChildren(evidence(finding)) }), finding.label);
  return h('form', { onsubmit: onSubmit((answers) => review(findings[answers.finding], answers)) },
    h('fieldset', null, h('legend', null, 'What did you find?'), findings.map(choice)),
    details,
    field('How do you know?', h('input', { name: 'why', required: true, maxlength: 300, pattern: '.*\\S.*', autocomplete: 'off' }),
      'This stays in the order\'s record, with your name.'),
    h('div', { class: 'actions' }, h('button', { class: 'primary' }, 'Review…'), h('button', { type: 'button', onclick: cancel }, 'Cancel')));
}

function evidence({ amount, attestations }) {
  return h('div', null,
    amount && field(amount.label, h('input', { name: 'amount', type: 'number', required: true, min: amount.least, max: 1e9 })),
    attestations && h('fieldset', { class: 'note warn' },
      h('p', null, h('b', null, 'Finding no trace of it is not enough: '), 'the call may still be on its way. Attest to all three, in this order.'),
      attestations.map((words) => h('label', { class: 'choice' }, h('input', { type: 'checkbox', required: true }), words))));
}

function confirmation(doubt, user, finding, { amount, why }, back) {
  const trouble = h('div', { role: 'alert' });
  const resolution = finding.reply
    ? { call: doubt.call, why, reply: { ref: `manual:${doubt.call}`, ...finding.reply(Number(amount)) } }
    : { call: doubt.call, why, void: true };
  async function send({ target: button }) {
    button.disabled = true;
    const { status, body } = await ask(`/v1/hospitals/${doubt.hospital}/orders/${doubt.order_id}/resolutions`, { post: resolution });
    if (status === 204) {
      location.hash = orderHash(doubt.hospital, doubt.order_id);
      return;
    }
    button.disabled = status === 409;
    trouble.replaceChildren(h('p', { class: 'note bad' }, refusal(status, body), ' ', h('a', { href: orderHash(doubt.hospital, doubt.order_id) }, 'See the order')));
  }
  return h('div', null,
    h('h3', null, 'Confirm. This cannot be undone.'),
    facts({ Finding: finding.label, ...(finding.amount && { [finding.amount.label]: amount }) }),
    facts({ 'How you know': why, 'Recorded under': user }),
    h('p', { class: `note ${finding.reply ? '' : 'warn'}` }, finding.effect),
    trouble,
    h('div', { class: 'actions' }, h('button', { onclick: back }, 'Go back'),
      h('button', { id: 'confirm', class: 'primary', onclick: send }, finding.reply ? 'Record this finding' : 'Send the call again')));
}

function refusal(status, body) {
  if (status === 409) return 'This call is no longer in doubt, so nothing was recorded this time. Check how it was settled.';
  if (status === 0 || status >= 500) return 'No answer came, so your finding may or may not have been recorded. Confirming again is safe.';
  return `Nothing was recorded: ${body.detail}.`;
}

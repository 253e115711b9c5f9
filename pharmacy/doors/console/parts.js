// What the console says about orders. The library's app.js explains each part.
import { never } from './findings.js';
import { ledgerPage } from './ledger.js';
import { patientPage } from './patient.js';
import { prescriptionLink, prescriptionPage } from './prescription.js';
import { ask, taskPath } from './session.js';
import { capital, moment, plural } from './words.js';

const reply = (fields) => ({ amount }, doubt) => JSON.stringify({ ref: `manual:${doubt.call}`, ...fields(Number(amount)) });

// What can be found out about each system's call.
const systems = {
  // This needs a person only for an order that a replay found released.
  formulary: {
    question: 'Should the formulary be asked again?',
    findings: [{ label: 'Ask it again', effect: 'The call is sent to the formulary again. It changes nothing there.' }],
  },
  cabinet: {
    question: 'Did the cabinet release this dose?',
    findings: [{
      label: 'It released the dose',
      effect: 'The dose counts as the patient\'s and the order finishes. The cabinet is not asked again, so if you are wrong the patient goes without it.',
      amount: { label: 'Stock left in the bin just after this release', least: 0 },
      reply: reply((remaining) => ({ released: true, remaining })),
    }, {
      label: 'Its log shows that it refused, for lack of stock',
      effect: 'The order is rejected as out of stock, and no dose counts as the patient\'s.',
      reply: reply(() => ({ released: false })),
    }, never('the cabinet controller', 'the dose is released twice')],
  },
  billing: {
    question: 'Did billing record this charge?',
    findings: [
      { label: 'It recorded the charge', effect: 'The order goes on, and billing is not asked again.', reply: reply(() => ({})) },
      never('the billing system', 'the patient is charged twice'),
    ],
  },
  register: {
    question: 'Did the register record this controlled dose?',
    findings: [{
      label: 'It recorded the dose',
      effect: 'The order goes on, and the register is not asked again.',
      amount: { label: 'Number of the entry', least: 1 },
      reply: reply((entry) => ({ entry })),
    }, never('the register', 'the dose is entered twice')],
  },
};

// A repeat says nothing against the first performance, which the record shows.
const neverLeft = ({ system, kind, taken, believed, truth }) =>
  system === 'cabinet' && kind !== 'performed_twice' && !taken && believed?.released && (!truth || truth.released === false);

const unreadable = ({ system, truth }) => system === 'cabinet' && truth && typeof truth.released !== 'boolean';

function nowKnown(order, incidents) {
  const recorded = order?.replies.cabinet?.released ? 1 : 0;
  const [extra, missing] = [incidents.filter((i) => i.extra_dose).length, incidents.some(neverLeft)];
  const released = extra + (missing ? 0 : recorded);
  const explained = (i) => incidents.some((other) => other.call === i.call && other.kind === i.kind && !unreadable(other));
  if (incidents.some((i) => unreadable(i) && !explained(i))) {
    const sure = released > 0 ? `At least ${plural(released, 'dose')} left the cabinet.` : 'A dose may have left the cabinet.';
    return { badge: 'Doses uncertain', text: `${sure} It performed a call whose reply cannot be read. Check its log before you order this again.` };
  }
  if (released > recorded) {
    return {
      badge: `${plural(released, 'dose')} released`,
      text: `${plural(released, 'dose')} left the cabinet, though the record shows ${recorded ? 'one' : 'none'}. Check with the ward before you order this again.`,
    };
  }
  if (released < recorded) return { badge: 'Never released', text: 'No dose left the cabinet, though the record shows one. The patient may be without it.' };
  return missing ? { badge: '1 dose released', text: 'One dose left the cabinet, though not by the call that the record shows.' } : null;
}

// A record that an earlier build made has no facts beside its reason.
function rejection({ reason, drug, cabinet, rejection: facts }, link) {
  return {
    not_on_formulary: `The drug ${drug} is not on the formulary.`,
    out_of_stock: `Cabinet ${cabinet} has too little of ${drug} in stock.`,
    dose_limit: facts ? `At the time, it would have brought the patient's daily total to ${facts.total}, and the limit is ${facts.max_daily}.` : 'It would take the patient past the daily limit.',
    interaction: facts?.order_id ? [`It interacts with ${facts.drug}, which order `, link(facts.order_id), ' released for this patient.'] : 'It interacts with a recent dose of this patient.',
    not_prescribed: `Its prescription is ${facts?.prescription_is}.`,
    course_complete: `All ${facts?.max_doses} doses of its prescription have been released.`,
    too_soon: `Its prescription allowed no further dose before ${facts?.not_before && moment(facts.not_before)}.`,
  }[reason];
}

const maxNamedDoses = 10;

function clashes(doses) {
  if (doses.length === 0) return 'It no longer interacts with any recent dose of this patient.';
  const named = doses.slice(-maxNamedDoses).map((dose) => `${dose.drug} (order ${dose.order_id})`).join(', ');
  return `It interacts with ${plural(doses.length, 'recent dose')} of this patient${doses.length > maxNamedDoses ? ', the latest being' : ':'} ${named}.`;
}

function nearness({ too_soon_after: times, daily_total: total, max_daily: limit }) {
  const near = times.length === 0 ? 'It is no longer too soon after another dose.'
    : `It comes too soon after ${plural(times.length, 'dose')} of its prescription, the latest at ${moment(times.at(-1))}.`;
  return `${near} With it the patient will have had ${total} in a day, and the limit is ${limit}.`;
}

const bars = {
  not_prescribed: (now) => `Its prescription is ${now.prescription_is}.`,
  course_complete: () => 'All doses of its prescription have been released.',
};

async function outlook(order, reasons) {
  const { status, body: now } = await ask(`${taskPath(order)}/override`, { waitS: 2 });
  if (status !== 200) {
    const total = order.rejection?.total ?? order.quantity;
    const bounds = { dose_limit: `the daily total would pass ${total}`, interaction: 'it interacts with more than one dose', too_soon: 'it is too soon after more than one dose' };
    return {
      words: `The patient's doses cannot be read just now, so the override is rejected too if ${reasons.map((reason) => bounds[reason]).join(', or ')}. The dose must then be ordered again.`,
      upTo: { dose_limit: total, interaction: 1, too_soon: 1 }, sure: false,
    };
  }
  const findings = {
    dose_limit: `It would bring the patient's daily total to ${now.daily_total}, and the limit is ${now.max_daily}.`,
    interaction: clashes(now.interacting),
    too_soon: nearness(now),
  };
  return {
    words: reasons.map((reason) => findings[reason]).join(' '), barred: bars[now.barred]?.(now), sure: true,
    upTo: { dose_limit: now.daily_total, interaction: now.interacting.length, too_soon: now.too_soon_after.length },
  };
}

// What each incident that a movement raises means.
const raised = {
  unknown_dose: 'It names no dose that is known to have left, so no dose was changed and nothing was credited.',
  other_dose: 'The dose that it names is of another patient or drug, so no dose was changed and nothing was credited.',
  more_than_left: 'It is of more than is left of its dose, so no dose was changed and nothing was credited.',
  unwitnessed_waste: 'A controlled drug was wasted with no witness. The dose still counts as the patient\'s.',
  unknown_price: 'The dose came off, but its price is not known, so nothing was credited. Check the patient\'s bill.',
  calls_not_made: 'It may have been recorded before a restore, or long ago, so billing and the register were not told. Check that each has it once.',
  billing_not_told: 'Billing\'s mapping did not send {kind}, so billing was not told. Enter it there by hand.',
  register_not_told: 'The register\'s mapping did not send {kind}, so it has no entry. Enter it there by hand.',
};

export default {
  facts: (o) => ({ Patient: o.patient, Drug: o.drug, Quantity: o.quantity, Cabinet: o.cabinet, Hospital: o.hospital }),
  unsuccessful: ({ state }) => `No dose was released for this order${state === 'failed' ? ', and none will be' : ''}.`,
  rejection,
  outlook,
  notes: (order) => ({
    ...(order.prescription && { Prescription: prescriptionLink(order.hospital, order.prescription) }),
    ...(order.movement && { Movement: `${capital(order.movement.kind)} at ${moment(order.ordered_at)}${order.movement.order_id ? `, of ${order.movement.order_id}` : ''}` }),
    ...(order.by && { [order.movement ? 'By' : 'Taken by']: order.by }),
    ...(order.movement?.witness && { Witness: order.movement.witness }),
    ...(order.replies.cabinet?.released && order.daily_total && { 'Daily total': order.daily_total }),
  }),
  pages: {
    prescription: { label: 'Prescriptions', show: prescriptionPage },
    patient: { label: 'Patients', show: patientPage },
    ledger: { label: 'Ledger', show: ledgerPage },
  },
  partlyDone: (order) => (order.replies.cabinet?.released ? 'The dose was released.' : ''),
  overriding: 'An override passes over that check alone. Unless another stops it, the dose is released, and counts like any other. This cannot be undone.',
  overrideAction: 'Override, and release the dose',
  afterRefusal: 'A refused order releases no dose, and a refused cancellation stops none. Tell the ward.',
  byHand: (order, call) => String(order.replies[call]?.ref).startsWith('manual:'),
  idle: 'releases nothing',

  filterHint: 'Filter by hospital, patient, cabinet…',
  whileInDoubt: 'Until a cabinet call is resolved, later orders for that drug from that cabinet wait and then fail, '
    + 'as do the patient\'s for that drug or one that interacts with it.',
  unanswered: () => 'The formulary did not answer',
  needsNobody: 'This needs nobody: it is answered late or its order fails, having released nothing.',
  doubtFacts: (doubt) => ({ Ordered: moment(doubt.ordered_at) }),
  soFar: (doubt) => (doubt.system === 'cabinet' || doubt.movement ? '' : 'The dose was released. '),
  afterFailure: 'If the dose is still needed, it must be ordered again.',
  question: (doubt) => systems[doubt.system].question,
  findings: (doubt) => systems[doubt.system].findings,

  amended: 'Extra dose',
  afterClosing: 'any extra dose goes on counting',
  nowKnown,
  consequence(incident) {
    if (incident.raised) return raised[incident.kind];
    if (incident.extra_dose) return 'A dose left the cabinet that the record does not show. It now counts toward the patient\'s limit. Tell the ward.';
    return neverLeft(incident) ? 'The record shows a dose that never left the cabinet. The patient may be without it.' : '';
  },
};

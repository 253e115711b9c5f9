// The dialog of an act that needs only a person's reason.
import { field, h, onSubmit } from './dom.js';

/**
 * @typedef {{words: unknown, tone?: string, final?: boolean}} Result What the person is told. Unless it is final, they can try again.
 * @typedef {object} Act
 * @property {string} question
 * @property {unknown} about What the act concerns, and what it will do.
 * @property {string} label
 * @property {string} hint
 * @property {string} action The words on its button.
 * @property {(why: string, hasLeft: () => boolean) => Promise<Result | undefined>} send With no result, the dialog closes. If it
 * waits before it acts, it must first ask whether the person has left.
 */

/** @param {Act} act */
export function askWhy({ question, about, label, hint, action, send }) {
  const told = h('div', { role: 'alert', tabindex: -1 });
  const [confirm, leave] = [h('button', { class: 'primary' }, action), h('button', { type: 'button', onclick: () => dialog.close() }, 'Go back')];
  const reason = field(label, h('input', { name: 'why', required: true, maxlength: 300, pattern: '.*\\S.*', autocomplete: 'off', autofocus: true }), hint);
  const submit = async (/** @type {{why: string}} */ { why }) => {
    confirm.disabled = leave.disabled = true; // What has been sent can't be taken back.
    told.replaceChildren(h('p', { class: 'note' }, 'Asking the cell…'));
    const result = await send(why, () => !dialog.open || !dialog.isConnected);
    if (!result) return dialog.close();
    if (!dialog.open) open(); // Whoever left while it was on its way must still hear how it went.
    told.replaceChildren(h('p', { class: `note ${result.tone ?? 'bad'}` }, result.words));
    confirm.disabled = leave.disabled = false;
    confirm.hidden = reason.hidden = Boolean(result.final);
    if (result.final) leave.textContent = 'Close';
    (result.tone === 'good' ? leave : told).focus(); // Enter, pressed twice, must neither dismiss a warning nor confirm past it.
  };
  const dialog = h('dialog', { 'aria-labelledby': 'question', onclose: () => dialog.remove() },
    h('h2', { id: 'question' }, question), about,
    h('form', { onsubmit: onSubmit(submit) }, reason, told, h('div', { class: 'actions' }, confirm, leave)));
  function open() {
    document.querySelector('main')?.append(dialog);
    dialog.showModal();
  }
  open();
}

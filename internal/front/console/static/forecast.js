// What follows if a call in doubt is found never to have been performed.
import { app } from './app.js';
import { names } from './names.js';
import { moment } from './words.js';

/**
 * @param {{if_void: string, resend_until?: string}} doubt As the cell last listed it.
 * @param {string} effect What follows if the call is sent again.
 * @returns {{words: string, action: string}} The action is for the button that confirms it.
 */
export function forecast(doubt, effect) {
  if (doubt.if_void === 'fails') {
    return { words: `It is too late to send the call again, or its ${names.task} was cancelled. Nothing will be sent, and the ${names.task} will fail. ${app.afterFailure}`, action: `Fail the ${names.task}` };
  }
  if (doubt.if_void === 'earlier_stands') {
    return { words: 'Nothing will be sent, because an incident proves that an earlier attempt was performed.', action: 'Record this finding' };
  }
  const limit = doubt.resend_until ? ` If it cannot be sent by ${moment(doubt.resend_until)}, the ${names.task} fails instead. ${app.afterFailure}` : '';
  return { words: effect + limit, action: 'Send the call again' };
}

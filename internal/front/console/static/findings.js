// What a person can find out about a call in doubt. A finding has a label and an effect.
// One that has a reply, which returns JSON text, says that the call was performed. It may
// ask for an amount, or for any JSON.

export const performed = (system) => ({
  label: 'It was performed',
  effect: `The rules go on with this reply, and ${system} is not asked again.`,
  json: { label: 'Its reply, as a JSON object' },
  reply: ({ json }) => json,
});

export const never = (system, harm) => ({
  label: 'It was never performed, and never will be',
  effect: `The call is sent to ${system} again. If the first one did happen, or still arrives, ${harm}.`,
  attestations: [
    'I saw this call in doubt first.',
    `After that, ${system} was restarted, so that the call cannot still arrive.`,
    'After the restart I read its own log, and this call is not in it.',
  ],
});

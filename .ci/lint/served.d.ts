// The console's server makes this module, so there is no file to check against.
declare module '*/names.js';
// An application's scripts are served beside these, and do not lie beside them.
declare module '*/absence.js';
declare module '*/dom.js';
declare module '*/outcome.js';
declare module '*/session.js';
declare module '*/why.js';
declare module '*/words.js';

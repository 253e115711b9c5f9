// The console's server makes this module, so there is no file to check against.
declare module '*/names.js';

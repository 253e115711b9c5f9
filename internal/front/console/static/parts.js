// An application may replace this file, to override any of the parts in app.js.
export default {};

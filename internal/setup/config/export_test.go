package config

// The tests are in another package, because the application that they use is built on this one.
var Parse, Render = parse, (*Deployment).render

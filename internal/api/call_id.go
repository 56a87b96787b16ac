package api

// CallIDHeader has a random value that is equal in the attempts of one change, which is then applied only once.
const CallIDHeader = "Faircam-Call-Id"

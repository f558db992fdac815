// Package sessions checks that a client's session behaves through the proxy as on a direct connection, while
// other clients keep a few backends changing hands and watch for state that is not theirs.
//
// Most cases are the scripts in testdata; script_test.go describes their syntax.
package sessions

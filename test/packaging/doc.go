// Package packaging tests what ships beside the binary. Its tests need root and
// more programs, so they are behind a build tag: run "make test-packaging".
package packaging

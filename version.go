// Package jinhollow holds the version of the release, which the command and the Python package share.
package jinhollow

import (
	_ "embed"
	"strings"
)

//go:embed python/src/jinhollow/VERSION
var versionFile string

// Version is the number of the release, such as "1.2.3".
var Version = strings.TrimSpace(versionFile)

// Package system tests features that span several roles, through the executable on a running cluster.
package system

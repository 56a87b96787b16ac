package cameraspec

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Search has the words that a camera's site, name or ID must each contain. Without any, it matches every camera.
type Search []string

func removeCaseAndAccents(text string) string {
	return strings.Map(func(character rune) rune {
		if character > unicode.MaxASCII && unicode.IsMark(character) {
			return -1
		}
		return unicode.ToLower(character)
	}, norm.NFKD.String(text))
}

// ParseSearch splits text at spaces, commas and middle dots, with which the console joins a site and a name.
func ParseSearch(text string) Search {
	return strings.FieldsFunc(removeCaseAndAccents(text), func(character rune) bool {
		return unicode.IsSpace(character) || character == ',' || character == '·'
	})
}

// BuildSearchText returns the argument of Search.IsMatch for a camera.
func BuildSearchText(id, site, name string) string {
	return removeCaseAndAccents(id + " " + site + " " + name)
}

// IsMatch reports whether searchText contains every word.
func (s Search) IsMatch(searchText string) bool {
	return !slices.ContainsFunc(s, func(word string) bool { return !strings.Contains(searchText, word) })
}

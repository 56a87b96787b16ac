package scene

// glyphPitch is the width of a character in dots, with its spacing.
const glyphPitch = 6

// glyphs holds the rows of each 5x7 character. Bit 4 is the left column.
var glyphs = [256][7]uint8{
	'0': {14, 17, 17, 17, 17, 17, 14},
	'1': {4, 12, 4, 4, 4, 4, 14},
	'2': {14, 17, 1, 2, 4, 8, 31},
	'3': {14, 17, 1, 6, 1, 17, 14},
	'4': {2, 6, 10, 18, 31, 2, 2},
	'5': {31, 16, 30, 1, 1, 17, 14},
	'6': {6, 8, 16, 30, 17, 17, 14},
	'7': {31, 1, 2, 4, 8, 8, 8},
	'8': {14, 17, 17, 14, 17, 17, 14},
	'9': {14, 17, 17, 15, 1, 2, 12},
	':': {0, 0, 4, 0, 0, 4, 0},
	'A': {14, 17, 17, 31, 17, 17, 17},
	'F': {31, 16, 16, 30, 16, 16, 16},
	'L': {16, 16, 16, 16, 16, 16, 31},
	'M': {17, 27, 21, 21, 17, 17, 17},
	'O': {14, 17, 17, 17, 17, 17, 14},
	'P': {30, 17, 17, 30, 16, 16, 16},
	'R': {30, 17, 17, 30, 20, 18, 17},
	'T': {31, 4, 4, 4, 4, 4, 4},
}

// IsGlyphDotSet reports whether a dot of a 5x7 character is set. The font has the digits, the colon
// and the letters of "PLATFORM".
func IsGlyphDotSet(character byte, column, row int) bool {
	return column >= 0 && column < 5 && row >= 0 && row < 7 && glyphs[character][row]>>(4-column)&1 != 0
}

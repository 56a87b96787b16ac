# Snapshots had shifted colors, or were squeezed

**Found by** the cameras tester, a model. RGB (192, 32, 32) of a BT.709 substream became (177, 16, 35), and a square in a 4:3 substream of a 16:9 camera was 90x120.

**Cause.** JPEG's matrix is BT.601, and the samples were copied. A substream without an aspect ratio was taken to have square pixels.

**Fix.** A snapshot converts a declared BT.709, and takes the main stream's shape if the substream declares no aspect ratio. Converting each decoded picture would cost
CPU for every sample and change what the detectors see.

**Cost.** A substream that is a crop of another shape, and declares no aspect ratio, is stretched (`cropped-substream-snapshot`). Its parameter sets equal those of a squeezed one,
so only a comparison with a decoded picture of the main stream could tell them apart.

**Failed attempt.** Taking the main stream's shape only for the widths of analog video (multiples of 176 or 360) kept the crop's shape, but squeezed the 4:3 substream
of the original bug again. Decoding the main stream for the comparison was not built: capture nodes do not decode it, and admission reserves nothing for that.

**Tests.** `decode/color_test.go`.

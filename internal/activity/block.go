package activity

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"iter"

	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
)

// A block is blockMagic, checksum:u32 size:u32 version:u8 kind:u8 start:i64 end:i64, and an encrypted body of that size. The
// checksum covers everything after it, and the fields from the version on are the associated data.
const (
	blockMagic   = "FCAI"
	blockVersion = 1

	checksumOffset, sizeOffset, versionOffset, kindOffset, startOffset, endOffset, headerSize = 4, 8, 12, 13, 14, 22, 30
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Block is an encoded block whose checksum is valid.
type Block []byte

// GetInterval returns the capture time that the block describes.
func (b Block) GetInterval() clock.Interval {
	return clock.Interval{
		Start: clock.Time(binary.BigEndian.Uint64(b[startOffset:])), End: clock.Time(binary.BigEndian.Uint64(b[endOffset:])),
	}
}

// SplitBlocks yields the blocks of a file. It passes over torn or corrupt bytes, so those cost only their own blocks.
func SplitBlocks(data []byte) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		for {
			offset := bytes.Index(data, []byte(blockMagic))
			if offset < 0 || len(data)-offset < headerSize {
				return
			}
			data = data[offset:]
			size := headerSize + int(binary.BigEndian.Uint32(data[sizeOffset:]))
			if size > len(data) || crc32.Checksum(data[sizeOffset:size], checksumTable) != binary.BigEndian.Uint32(data[checksumOffset:]) {
				size = 1
			} else if !yield(Block(data[:size])) {
				return
			}
			data = data[size:]
		}
	}
}

// Cipher encrypts one camera's blocks with AES-256-GCM and random nonces. It is not safe for concurrent use.
type Cipher struct {
	aead      cipher.AEAD
	plaintext []byte
}

// NewCipher derives the camera's key from the cluster's data key.
func NewCipher(dataKey []byte, camera string) *Cipher {
	// These calls fail only for invalid key sizes, and the size here is constant.
	key, _ := hkdf.Expand(sha256.New, dataKey, "faircam activity v1 "+camera, segment.KeySize)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return &Cipher{aead: aead}
}

func (c *Cipher) encodeBlock(kind Kind, interval clock.Interval, body []byte) []byte {
	var header [headerSize]byte
	copy(header[:], blockMagic)
	binary.BigEndian.PutUint32(header[sizeOffset:], uint32(len(body)+c.aead.Overhead()))
	header[versionOffset], header[kindOffset] = blockVersion, byte(kind)
	binary.BigEndian.PutUint64(header[startOffset:], uint64(interval.Start))
	binary.BigEndian.PutUint64(header[endOffset:], uint64(interval.End))
	block := append(make([]byte, 0, headerSize+len(body)+c.aead.Overhead()), header[:]...)
	block = c.aead.Seal(block, nil, body, header[versionOffset:])
	binary.BigEndian.PutUint32(block[checksumOffset:], crc32.Checksum(block[sizeOffset:], checksumTable))
	return block
}

// decryptBlock returns a body that is valid until the next call. It refuses a block of another camera, kind or version.
func (c *Cipher) decryptBlock(block Block, kind Kind) (body []byte, isValid bool) {
	if block[versionOffset] != blockVersion || Kind(block[kindOffset]) != kind {
		return nil, false
	}
	body, err := c.aead.Open(c.plaintext[:0], nil, block[headerSize:], block[versionOffset:headerSize])
	c.plaintext = body
	return body, err == nil
}

// FindThumbnail replaces best if the file data has a thumbnail that is nearer to the query's time.
func (c *Cipher) FindThumbnail(data []byte, query ThumbnailQuery, best *Thumbnail) {
	for block := range SplitBlocks(data) {
		if captureTime := block.GetInterval().Start; query.Interval.Contains(captureTime) && query.isNearer(captureTime, best) {
			if body, isValid := c.decryptBlock(block, KindThumbnail); isValid {
				*best = Thumbnail{captureTime, bytes.Clone(body)}
			}
		}
	}
}

func (q ThumbnailQuery) isNearer(captureTime clock.Time, best *Thumbnail) bool {
	return best.JPEG == nil || captureTime.Sub(q.Time).Abs() < best.Time.Sub(q.Time).Abs()
}

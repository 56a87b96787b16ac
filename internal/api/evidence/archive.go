package evidence

import (
	"archive/zip"
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

var errArchiveChanged = errors.New("the zip file was changed or repacked after the export, outside its video and " +
	"manifest: use the original download, or unpack it and verify the manifest")

// CreateEntry adds a file of an export to archive. Verification depends on the bytes that it writes.
func CreateEntry(archive *zip.Writer, name string, modifiedAt time.Time) (io.Writer, error) {
	return archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store, Modified: modifiedAt.UTC()})
}

// checkArchiveLayout fails unless packing entries again gives exactly the file at path. The signature does not cover
// the bytes around them, from which another zip reader could take other names or further files.
func checkArchiveLayout(path string, entries []*zip.File) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	actual := bufio.NewReader(file)
	expected := zip.NewWriter(&comparingWriter{actual: actual})
	for _, entry := range entries {
		if err := copyEntry(expected, entry); err != nil {
			return fmt.Errorf("%s: %w", entry.Name, err)
		}
	}
	if err := expected.Close(); err != nil {
		return err
	}
	if _, err := actual.ReadByte(); !errors.Is(err, io.EOF) {
		return errors.Join(errArchiveChanged, err)
	}
	return nil
}

func copyEntry(archive *zip.Writer, entry *zip.File) error {
	content, err := entry.Open()
	if err != nil {
		return err
	}
	defer content.Close()
	output, err := CreateEntry(archive, entry.Name, entry.Modified)
	if err == nil {
		_, err = io.Copy(output, content)
	}
	return err
}

// comparingWriter fails when what is written differs from the next bytes of actual.
type comparingWriter struct {
	actual io.Reader
	buffer bytes.Buffer
}

func (w *comparingWriter) Write(expected []byte) (int, error) {
	w.buffer.Reset()
	if _, err := w.buffer.ReadFrom(io.LimitReader(w.actual, int64(len(expected)))); err != nil {
		return 0, err
	}
	if !bytes.Equal(expected, w.buffer.Bytes()) {
		return 0, errArchiveChanged
	}
	return len(expected), nil
}

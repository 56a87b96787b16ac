package capture

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/base/clock"
)

// A long backlog keeps its spool files in pages, so that neither memory nor a directory grows with it. A page is a
// directory of consecutive segments of a camera, and a page group is a directory of consecutive pages. Both are removed
// with their last file.
const (
	pageGroupPrefix = "pages-"
	pageNameFormat  = "%016x-%x-%x-%x-%x-%x"
)

// spoolPage is what the name of a page says. Its times are those in the files.
type spoolPage struct {
	index uint64 // orders the pages of a group
	clock.Interval
	// lastRunStart is the Start of the run of contiguous segments that ends the page, or that of the group if the run
	// began earlier.
	lastRunStart clock.Time
	segmentCount uint64
	// usedBytes is the page's part of spool.usedBytes until readPage.
	usedBytes int64
}

func (p spoolPage) getPath(groupPath string) string {
	return filepath.Join(groupPath, fmt.Sprintf(pageNameFormat, p.index, int64(p.Start), int64(p.End), int64(p.lastRunStart),
		p.segmentCount, p.usedBytes))
}

func sumUsedBytes(files []spoolFile) (usedBytes int64) {
	for _, file := range files {
		if !file.isRemote() {
			usedBytes += getSpoolFileSize(file.header)
		}
	}
	return usedBytes
}

// writePage moves files into page, and returns those that it could not move. After a crash each file is in at least one
// of its two directories.
func (s *spool) writePage(groupPath string, page spoolPage, files []spoolFile) (unmoved []spoolFile) {
	path := page.getPath(groupPath)
	err := s.fileSystem.MakeDirectory(path)
	for err == nil && len(files) > 0 {
		if err = s.fileSystem.Rename(files[0].path, filepath.Join(path, filepath.Base(files[0].path))); err == nil {
			files = files[1:]
		}
	}
	if err = cmp.Or(err, s.fileSystem.SyncDirectory(path)); err != nil {
		s.reportError(err)
	}
	return files
}

// listPages returns the pages of a group in order.
func (s *spool) listPages(groupPath string) ([]spoolPage, error) {
	names, err := s.fileSystem.ListDirectory(groupPath)
	pages := make([]spoolPage, 0, len(names))
	for _, name := range names {
		var page spoolPage
		if _, err := fmt.Sscanf(name, strings.Replace(pageNameFormat, "016", "", 1), &page.index, &page.Start, &page.End,
			&page.lastRunStart, &page.segmentCount, &page.usedBytes); err == nil {
			pages = append(pages, page)
		}
	}
	return pages, err
}

// pageGroup is a group that an earlier process left.
type pageGroup struct {
	path  string
	pages []spoolPage
	// firstFile stands for the camera and the flags, which all files of a group share.
	firstFile spoolFile
}

// listPageGroups reads one header of each group, and removes the groups without a file.
func (s *spool) listPageGroups() (groups []pageGroup, _ error) {
	names, err := s.fileSystem.ListDirectory(s.directory)
	if err != nil {
		return nil, fmt.Errorf("list spool: %w", err)
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, pageGroupPrefix) }) {
		group := pageGroup{path: filepath.Join(s.directory, name)}
		if group.pages, err = s.listPages(group.path); err != nil {
			return nil, fmt.Errorf("list spool: %w", err)
		}
		for len(group.pages) > 0 && !group.firstFile.exists() {
			path := group.pages[0].getPath(group.path)
			files, err := s.readHeaders(path)
			if err != nil {
				return nil, err
			}
			if len(files) > 0 {
				group.firstFile = files[0]
			} else {
				group.pages = group.pages[1:]
				s.removeEmptyDirectories(path)
			}
		}
		if !group.firstFile.exists() {
			s.removeEmptyDirectories(group.path)
			continue
		}
		for _, page := range group.pages {
			s.usedBytes.Add(page.usedBytes)
		}
		groups = append(groups, group)
	}
	return groups, nil
}

// readPage returns the files of page, and replaces its usedBytes with theirs. unmoved is the result of writePage.
func (s *spool) readPage(groupPath string, page spoolPage, unmoved []spoolFile) ([]spoolFile, error) {
	path := page.getPath(groupPath)
	files, err := s.readHeaders(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if len(files) == 0 {
		s.removeEmptyDirectories(path)
	}
	files = append(files, unmoved...)
	s.usedBytes.Add(sumUsedBytes(files) - page.usedBytes)
	slices.SortFunc(files, func(a, b spoolFile) int { return cmp.Compare(a.header.Start, b.header.Start) })
	return files, nil
}

// removeEmptyDirectories removes path and its parents within the spool, up to the first that is not empty.
func (s *spool) removeEmptyDirectories(path string) {
	for path != filepath.Clean(s.directory) && s.fileSystem.Remove(path) == nil {
		path = filepath.Dir(path)
	}
}

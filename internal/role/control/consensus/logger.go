package consensus

import (
	"log/slog"
	"slices"
	"strings"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newEtcdLogger forwards etcd's errors to logger, each message at most once a second.
func newEtcdLogger(logger *slog.Logger) *zap.Logger {
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{
		MessageKey: "message", ConsoleSeparator: " ", SkipLineEnding: true,
	})
	core := zapcore.NewCore(encoder, zapcore.AddSync(logWriter{logger}), zapcore.ErrorLevel)
	return zap.New(zapcore.NewSamplerWithOptions(core, time.Second, 1, 0))
}

// expectedErrors are normal events that etcd reports as errors: the closing of its own listener, and two
// checks that are retried.
var expectedErrors = []string{"use of closed network connection", "missing term information", "learner is not ready"}

type logWriter struct{ logger *slog.Logger }

func (w logWriter) Write(line []byte) (int, error) {
	message := string(line)
	if !slices.ContainsFunc(expectedErrors, func(text string) bool { return strings.Contains(message, text) }) {
		w.logger.Warn("etcd reported an error", "error", message)
	}
	return len(line), nil
}

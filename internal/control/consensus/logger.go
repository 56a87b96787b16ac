package consensus

import (
	"log/slog"
	"strings"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newEtcdLogger forwards etcd's errors to logger, each message at most once a second.
func newEtcdLogger(logger *slog.Logger) *zap.Logger {
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message", ConsoleSeparator: " ", SkipLineEnding: true})
	core := zapcore.NewCore(encoder, zapcore.AddSync(logWriter{logger}), zapcore.ErrorLevel)
	return zap.New(zapcore.NewSamplerWithOptions(core, time.Second, 1, 0))
}

type logWriter struct{ logger *slog.Logger }

func (w logWriter) Write(line []byte) (int, error) {
	// etcd reports the closing of its own listener as an error.
	if message := string(line); !strings.Contains(message, "use of closed network connection") {
		w.logger.Warn("etcd reported an error", "error", message)
	}
	return len(line), nil
}

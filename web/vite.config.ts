import { defineConfig } from 'vitest/config';

export default defineConfig({
  // The light build omits subtitles, alternate audio and DRM. It has the types of the full build.
  resolve: { alias: [{ find: /^hls\.js$/, replacement: 'hls.js/light' }] },
  server: { proxy: process.env.FAIRCAM_URL ? { '/api': process.env.FAIRCAM_URL } : {} },
  build: {
    // The Content-Security-Policy allows no data: URL.
    assetsInlineLimit: 0,
    modulePreload: { polyfill: false },
    license: { fileName: 'licenses.txt' },
    rolldownOptions: {
      output: {
        // The bundle is committed, so a change to src/ must not rewrite the libraries' files.
        codeSplitting: {
          groups: [
            { name: 'hls', test: /node_modules[\\/]hls\.js/ },
            { name: 'vendor', test: /node_modules/ },
          ],
        },
      },
    },
  },
  test: {
    include: ['**/*.{test,benchmark}.ts'],
    expect: { poll: { timeout: 30_000 } },
    env: { TZ: 'UTC' },
    testTimeout: 120_000,
    hookTimeout: 300_000,
  },
});

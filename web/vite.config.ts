import { defineConfig } from 'vitest/config';

export default defineConfig({
  // A proxy can serve the console under a path prefix.
  base: './',
  server: { proxy: process.env.FAIRCAM_URL ? { '/api': { target: process.env.FAIRCAM_URL, ws: true } } : {} },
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
            { name: 'media', test: /node_modules[\\/]mediabunny/ },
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

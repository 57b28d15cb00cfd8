// Writes the page into the server's resources. With --check, fails if the committed copy is stale.
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";

const outputDirectory = fileURLToPath(
  new URL("../../server/src/main/resources/web", import.meta.url),
);

const { outputFiles } = await build({
  absWorkingDir: fileURLToPath(new URL("..", import.meta.url)),
  entryPoints: { app: "src/main.tsx", style: "src/style.css", index: "src/index.html" },
  loader: { ".html": "copy" },
  outdir: outputDirectory,
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
  banner: {
    js: "/* Built from web/. Includes MIT-licensed Preact, uPlot, Papa Parse, ipaddr.js, uuid, qr, @noble/ciphers, @noble/curves, @noble/hashes and @scure/base. */",
  },
  write: false,
});

mkdirSync(outputDirectory, { recursive: true });
for (const { path, contents } of outputFiles) {
  if (!process.argv.includes("--check")) {
    writeFileSync(path, contents);
  } else if (!readFileSync(path).equals(contents)) {
    console.error(`${path} is stale: run npm run build, and commit the result`);
    process.exitCode = 1;
  }
}

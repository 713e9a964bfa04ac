// Starts three real nodes for the tests, fills them, and removes them afterwards.

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { seed } from "./lending.js";

export const FURROW = fileURLToPath(new URL("../../../../furrow", import.meta.url));
export const PORT = Number(process.env.FURROW_TEST_PORT ?? 11500);

export default async function start() {
  const { token, nodes, stop } = startCluster(() => ["--port", String(PORT)]);
  try {
    process.env.FURROW_URL = nodes[0]?.url;
    process.env.FURROW_TOKEN = token;
    process.env.NODE_PIDS = nodes.map(({ pid }) => pid).join();
    await seed();
  } catch (error) {
    stop();
    throw error;
  }
  return stop;
}

/**
 * @param {(dir: string, furrow: (...words: string[]) => void) => string[]} prepare gives the options
 * @returns {{token: string, nodes: {url: string, pid: number}[], stop: () => void}}
 */
export function startCluster(prepare, javaOptions = "") {
  const dir = mkdtempSync(join(tmpdir(), "furrow-console-"));
  const cluster = join(dir, "cluster");
  /** @param {string[]} words */
  const furrow = (...words) =>
    execFileSync(FURROW, words, {
      env: {
        ...process.env,
        XDG_STATE_HOME: dir,
        FURROW_NODE_JAVA_OPTS: `-Xmx512m ${javaOptions}`.trim(),
      },
    });
  const stop = () => {
    furrow("cluster", "stop", "--dir", cluster);
    rmSync(dir, { recursive: true });
  };
  furrow("cluster", "start", "--dir", cluster, ...prepare(dir, furrow));
  return { ...JSON.parse(readFileSync(join(cluster, "cluster.json"), "utf8")), stop };
}

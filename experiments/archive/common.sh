# shellcheck shell=bash
# Starts a SeaweedFS under $dir, and has everything that follows use it through port 8334.
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
furrow=${FURROW:-$root/furrow}
export AWS_ENDPOINT_URL=http://127.0.0.1:8334 AWS_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test-secret XDG_STATE_HOME=$dir/state
mkdir -p "$dir/s3"
(cd "$dir/s3" && exec "$("$root/scripts/environment" seaweedfs "$root/verify/testing/seaweedfs.yml")/bin/weed" server \
  -dir=. -ip=127.0.0.1 -master.telemetry=false -master.raftHashicorp -master.electionTimeout=1s -volume.max=200 \
  -master.volumeSizeLimitMB=1024 -volume.minFreeSpace=0 -s3 -s3.port.iceberg=0 -filer.localSocket=filer.sock -s3.localSocket=s3.sock \
  >>"$dir/s3.log" 2>&1) &
weed=$!
python3 "$root/experiments/archive/delay.py" "$delay_ms" &
proxy=$!
trap 'kill -9 $weed $proxy' EXIT
until curl -sf -XPOST 127.0.0.1:8888/buckets/furrow/ >/dev/null || curl -sf 127.0.0.1:8888/buckets/furrow/ >/dev/null; do sleep 1; done
until curl -sf '127.0.0.1:9333/dir/assign?collection=furrow' >/dev/null; do sleep 1; done

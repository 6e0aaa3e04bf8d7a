"""Runs the branch job once, and changes the CPU affinity of its processes in each window."""
import collections, glob, json, os, subprocess, sys, time
run_index = len(glob.glob('/tmp/affinity-run-*')); open(f'/tmp/affinity-run-{run_index}', 'w')
variant = sys.argv[1 + run_index]; print(variant)
environment = dict(os.environ, **dict(pair.split('=') for pair in variant.split(',')))
command = 'target/release/pagefork bench branch-jobs --rate 1600 --warm-up 16 --duration 36 --retention-seconds 6 --lifetime-scale 0.3 --tenants 200 --data-megabytes 2000'
bench = subprocess.Popen(command.split(), env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
def list_threads():
    pids = subprocess.run(['pgrep', '-P', str(bench.pid)], capture_output=True, text=True).stdout.split()
    query_index = -1
    for pid in pids + [bench.pid]:
        line = open(f'/proc/{pid}/cmdline').read().replace('\0', '=')
        role = line.split('--role=')[1].split('=')[0] if '--role=' in line else 'gen'
        query_index += role == 'query'
        for path in glob.glob(f'/proc/{pid}/task/*'):
            try: stat = open(path + '/stat').read()
            except OSError: continue
            fields = stat.rsplit(')', 1)[1].split()
            kind = role if role != 'query' else 'sql' if '(sql' in stat else 'net'
            yield int(path.split('/')[-1]), kind, query_index, int(fields[11]) + int(fields[12])
def set_affinity(mode):
    for thread_id, kind, index, _ in list_threads():
        first = 9 * index
        cores = (range(32) if mode == 0 else range(18, 32) if kind not in ('sql', 'net') else range(first, first + 9) if mode == 1
                 else range(first, first + 4) if kind == 'net' else range(first + 4, first + 9))
        try: os.sched_setaffinity(thread_id, cores)
        except OSError: pass
modes, previous = [0, 1, 2, 0, 1, 2, 0], None
for line in bench.stderr:
    if 'jobs/s for' not in line: continue
    totals, now = collections.Counter(), time.time()
    for _, kind, _, ticks in list_threads(): totals[kind] += ticks
    if previous:
        print(mode, *(f'{kind}={(totals[kind] - previous[kind]) * 10 / 1600 / (now - start):.2f}' for kind in ('sql', 'net', 'log', 'storage', 'gen')), line.split(':')[1].strip().replace('p99 ', ''))
    previous, start, mode = totals, now, modes.pop(0)
    set_affinity(mode)
report = json.loads(bench.stdout.read().strip().split('\n')[-1])
print(round(report['jobs_per_core_second'], 1), {name: round(value) for name, value in report['roles']['query']['per_job'].items()}, report['page_reads'] // report['arrived_jobs'], {name: value['p50_ms'] for name, value in report['latencies'].items()})

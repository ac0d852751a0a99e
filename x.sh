# x.sh modules X [perf]
sed -e "s/\"40s\"/\"${D:-6s}\"/; s/^count = .*/&\nmodules = $1/" ${W:-workloads/throughput.toml} > /tmp/gw.toml
rm -f /tmp/gxf /tmp/gout; touch /tmp/gout
[ -n "$3" ] && (for i in $(seq 300); do grep -q '^ *3s' /tmp/gout && break; sleep .1; done; perf record -q -a -e cpu-clock -F 700 -o /tmp/gperf sleep 2 >/dev/null 2>&1) &
XF=/tmp/gxf XX=$2 ./m bench /tmp/gw.toml --scale 1.2 --cache /tmp/gcache > /tmp/gout 2>&1
wait
echo "m=$1 X=$2" $(awk '/^ +[0-9]+s /{printf "%s/%s ", $2,$5}' /tmp/gout) $(grep -oE '[0-9,]+/s$|^cost +[0-9.]+|PASS|FAIL' /tmp/gout) $(awk '{for(i=1;i<6;i++)s[i]+=$i}END{for(i=1;i<6;i++)printf "%d ",s[i]/NR}' /tmp/gxf)
[ -n "$3" ] && perf script -i /tmp/gperf -F comm,ip,sym,dso 2>/dev/null | awk '{k=$3; sub(/.*[\/.]\(/,"",k); sub(/.*\//,"",k); if($1=="swapper")k="IDLE"; else if($NF~/\.v2/)k="GUEST"; else if($NF~/kernel/)k="KERNEL"; c[k]++}END{for(k in c)printf "%.1f %s;\n",100*c[k]/NR,substr(k,1,26)}' | sort -rn | head -24 | tr -d '\n'; echo

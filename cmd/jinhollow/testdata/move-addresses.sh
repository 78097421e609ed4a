# Moves the stored network to unused ports.
set -- $ADDRESS5 $ADDRESS6 $ADDRESS7 $ADDRESS8 $ADDRESS9 $ADDRESS10 $ADDRESS11
peers="peer_addresses = {0 = '$ADDRESS0', 1 = '$ADDRESS1', 2 = '$ADDRESS2', 3 = '$ADDRESS3', 7 = '$ADDRESS4'}"
for entry in 0=$ADDRESS0 1=$ADDRESS1 2=$ADDRESS2 3=$ADDRESS3 7=$ADDRESS4 4= 6=; do
  file=${entry%=*}/node.toml
  sed -i "s/^api_address.*/api_address = '$1'/; s/^listen_address.*/listen_address = '${entry#*=}'/" $file
  echo "$peers" >> $file
  shift
done

apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name | quote }}
data:
  pgcarpool.toml: {{ printf "upstream = %s\n%s" (required "Set upstream to the database's URL." .Values.upstream | toJson) .Values.config | toJson }}

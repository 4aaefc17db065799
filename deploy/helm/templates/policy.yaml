# Any pod in a namespace could name its claims. The API server itself holds such a pod to the mounts that the webhook
# would give it, so this needs no pod of Reprise's. The claims outlast the release, and so does this policy.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: reprise-mounts, annotations: {helm.sh/resource-policy: keep}}
spec:
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}
      - {apiGroups: [""], apiVersions: [v1], resources: [pods/ephemeralcontainers], operations: [UPDATE]}
  matchConditions:
    - name: has-a-claim
      expression: object.spec.?volumes.orValue([]).exists(v, v.?persistentVolumeClaim.claimName.orValue('') in ['reprise-host', 'reprise-pods'])
  variables:
    - name: recorded
      expression: object.spec.containers.filter(c, c.?volumeMounts.orValue([]).exists(m, m.name in ['reprise-host', 'reprise-pods']))
  validations:
    - message: a volume of the claim reprise-host or reprise-pods must have the claim's name
      expression: >-
        object.spec.volumes.all(v, !(v.?persistentVolumeClaim.claimName.orValue('') in ['reprise-host', 'reprise-pods']) ||
          v.name == v.persistentVolumeClaim.claimName)
    {{- range list "initContainers" "ephemeralContainers" }}
    - message: {{ . }} may not mount Reprise's volumes
      expression: object.spec.?{{ . }}.orValue([]).all(c, !c.?volumeMounts.orValue([]).exists(m, m.name in ['reprise-host', 'reprise-pods']))
    {{- end }}
    - message: a pod may mount only its own folders of reprise-pods
      expression: >-
        variables.recorded.all(c,
          c.?env.orValue([]).exists(e, e.name == 'REPRISE_POD_UID') &&
          c.env.all(e, e.name != 'REPRISE_POD_UID' || e.?valueFrom.fieldRef.fieldPath.orValue('') == 'metadata.uid') &&
          c.volumeMounts.filter(m, m.name == 'reprise-pods').size() == 2 &&
          ['processes', 'binaries'].all(folder, c.volumeMounts.exists(m,
            m.name == 'reprise-pods' && m.mountPath == '/.reprise/' + folder && m.?subPathExpr.orValue('') == '$(REPRISE_POD_UID)/' + folder)))
    - message: reprise-host may be mounted only whole, at /.reprise
      expression: >-
        variables.recorded.all(c, c.volumeMounts.all(m, m.name != 'reprise-host' ||
          m.mountPath == '/.reprise' && !has(m.subPath) && !has(m.subPathExpr)))
    {{- if not .Values.allowRoot }}
    - message: a container with Reprise's volumes may not run as root, gain privileges or have capabilities
      expression: >-
        variables.recorded.all(c,
          (c.?securityContext.runAsNonRoot.or(object.spec.?securityContext.runAsNonRoot).orValue(false) ||
            c.?securityContext.runAsUser.or(object.spec.?securityContext.runAsUser).orValue(0) != 0) &&
          !c.?securityContext.allowPrivilegeEscalation.orValue(true) &&
          'ALL' in c.?securityContext.capabilities.drop.orValue([]) &&
          c.?securityContext.capabilities.add.orValue([]).all(name, name == 'NET_BIND_SERVICE'))
    {{- end }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: reprise-mounts, annotations: {helm.sh/resource-policy: keep}}
spec: {policyName: reprise-mounts, validationActions: [Deny]}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: reprise-volumes}
spec:
  matchConstraints:
    resourceRules: [{apiGroups: [""], apiVersions: [v1], resources: [persistentvolumes], operations: [CREATE, DELETE]}]
  matchConditions:
    - name: by-the-controller
      expression: request.userInfo.username == 'system:serviceaccount:{{ .Release.Namespace }}:reprise-controller'
  validations:
    - message: Reprise's controller may make and delete only volumes of its own two folders
      expression: "(request.operation == 'CREATE' ? object : oldObject).spec.?hostPath.path.orValue('') in ['/dev/shm/reprise', '/dev/shm/reprise-pods']"
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: reprise-volumes}
spec: {policyName: reprise-volumes, validationActions: [Deny]}

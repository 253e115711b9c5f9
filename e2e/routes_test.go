package e2e

import (
	"go/ast"
	"go/constant"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"

	"larchfield.example/unidose/pharmacy"
)

var routePattern = regexp.MustCompile(`^([A-Z]+ )?/[a-z][\w./{}$-]*$`)

// clientPattern matches the packages that name routes only to call them.
var clientPattern = regexp.MustCompile(`/client|/onceclient$|/node/callee$`)

// notRoutes look like routes, but are prefixes or parts of one.
var notRoutes = []string{
	"/console", "/console/", "/fhir/", "/healthz", "/metrics", "/readyz", "/v1/refusals", "/v1/hospitals/{hospital}/orders", "/v1/hospitals/{hospital}/orders/{order_id}",
	"/v1/hospitals/", "/v1/moves", "/v1/placement", "/v1/status", "/v1/stream",
	"GET /v1/hospitals/{hospital}/state/", // The pharmacy lists no table in App.Readable.
}

// routesInSource returns every "METHOD PATH" that a replica's code mentions. A
// ServeMux cannot be asked, and a list kept by hand would miss the very route that
// somebody forgot, so it takes every constant that looks like a route from every
// package of a replica that has to do with serving HTTP.
func routesInSource(t *testing.T) []string {
	t.Helper()
	graph, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedImports | packages.NeedDeps}, "larchfield.example/unidose/internal/front/server", "larchfield.example/unidose/pharmacy/doors")
	must(t, err)
	var serving []string
	for p := range packages.Postorder(graph) {
		if strings.HasPrefix(p.PkgPath, "larchfield.example/unidose/") && !clientPattern.MatchString(p.PkgPath) && p.Imports["net/http"] != nil {
			serving = append(serving, p.PkgPath)
		}
	}
	typed, err := packages.Load(&packages.Config{Mode: packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo}, serving...)
	must(t, err)
	found := map[string]bool{}
	for _, p := range typed {
		if len(p.Errors) > 0 {
			t.Fatal(p.Errors)
		}
		for _, file := range p.Syntax {
			ast.Inspect(file, func(node ast.Node) bool {
				routes, isLeaf := routesAt(p, node)
				for _, route := range routes {
					found[route] = routePattern.MatchString(route) && !slices.Contains(notRoutes, route)
				}
				return !isLeaf
			})
		}
	}
	maps.DeleteFunc(found, func(_ string, isRoute bool) bool { return !isRoute })
	return slices.Sorted(maps.Keys(found))
}

// routesAt reads a constant, or a path with its table of methods.
func routesAt(p *packages.Package, node ast.Node) (routes []string, isLeaf bool) {
	textOf := func(node ast.Node) string {
		expression, _ := node.(ast.Expr)
		if value := p.TypesInfo.Types[expression].Value; value != nil && value.Kind() == constant.String {
			return pharmacy.Definition.Say(constant.StringVal(value))
		}
		return ""
	}
	if text := textOf(node); text != "" {
		return []string{text}, true
	}
	if entry, ok := node.(*ast.KeyValueExpr); ok && routePattern.MatchString(textOf(entry.Key)) {
		if methods, ok := entry.Value.(*ast.CompositeLit); ok {
			for _, method := range methods.Elts {
				routes = append(routes, textOf(method.(*ast.KeyValueExpr).Key)+" "+textOf(entry.Key))
			}
		}
	}
	return routes, len(routes) > 0
}

func TestEveryRouteHasARuleOfAccess(t *testing.T) {
	routes := routesInSource(t)
	for _, route := range routes {
		if _, ok := rules[route]; !ok {
			t.Errorf("%s has no entry in rules", route)
		}
	}
	for route := range rules {
		if !slices.Contains(routes, route) {
			t.Errorf("%s has a rule, but was not found in the source", route)
		}
	}
}
